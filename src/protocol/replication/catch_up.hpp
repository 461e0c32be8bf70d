#pragma once

#include <functional>

#include "replication/log_fetch.hpp"
#include "snapshot/splicer.hpp"

namespace tidecast::replication {

// Brings a node back that is too far behind for repair, or whose table is of no use.
// docs/design/catch-up.md has the state diagram. It outlasts epochs, and so does a snapshot under way.
//
// A snapshot carries no writes. While it loads, the follower receives the broadcast into a second log, the
// tail, and its records are replayed between the snapshot's blocks. A voter's own log stays as it is until
// the snapshot is on disk, since it still counts in elections.
class CatchUp {
 public:
  enum class State {
    whole,      // The table holds the state at the log's applied().
    wanted,     // Only a snapshot will do, and no donor has been asked.
    requested,  // The tail collects frames from the least position that the donor may start at.
    loading,    // The tail follows the donor's start.
    saving,     // The table is loaded, and a voter's copy of the snapshot is not yet synced.
  };

  // A voter's tail keeps that part of what its own ring does, which is as much as a plain replica keeps.
  static constexpr std::size_t kTailsInARing = 4;

  explicit CatchUp(Context& context) : context_(context), log_fetch_(context) {}

  State state() const { return state_; }
  bool is_whole() const { return state_ == State::whole; }
  bool wants_snapshot() const { return state_ == State::wanted; }
  bool is_loading() const { return state_ >= State::requested; }
  bool is_far_behind() const { return log_fetch_.state() != LogFetch::State::near; }
  bool is_supplied() const { return log_fetch_.is_supplied(); }
  Position fetched_log() const { return log_fetch_.reached(); }  // By the transfer under way.
  bool is_fetching_log() const { return log_fetch_.state() == LogFetch::State::fetching; }
  // Of the snapshot under way.
  std::uint64_t loaded_bytes() const { return load_ ? load_->bytes : 0; }
  Supply::Span loading() const { return load_ ? load_->span : Supply::Span{}; }
  // A probe would bring one.
  bool wants_donor() const { return donor().is_awaited(); }
  // It wants one, and could load it.
  bool asks_for_snapshot() const { return wants_snapshot() && !is_table_held(); }
  const Address& failed_donor() const { return donor().failed(); }

  // The log that frames go to.
  Log& receiving();
  // Told when that is another log, or starts elsewhere. Its argument says that the bytes received stay valid.
  std::function<void(bool)> on_log_changed;

  // Stops serving until a snapshot has replaced the table.
  void want_snapshot(table::Condition condition);
  // The same while a stalled thread has the table. Nothing can be loaded before reclaim_table() has got it
  // back, and the ring may then do in place of a snapshot.
  void await_table();
  void reclaim_table();
  // Once one is wanted. It must not start under `least`.
  void request_snapshot(Instant now, Position least);
  // The same from a voter that is not primary, while there is none. Its table may hold less than this voter
  // has confirmed, so the log stays unless the snapshot supersedes it. Nothing later than `epoch` is taken.
  void borrow(Instant now, const Address& lender, Epoch epoch);
  bool is_borrowing() const { return load_ && load_->borrowed_in; }
  // In place of one, for a voter whose log is all on its disk.
  void reload_from_disk();

  void on_welcome(Instant now, const Welcome& welcome);
  void on_new_epoch();
  // Its snapshot has started, so the tail is a log that can be compared.
  bool has_tail() const { return state_ >= State::loading; }
  // Once the node's own log is compared with the primary's. Cuts the tail to what it shares with that, or
  // gives its snapshot up. `shared` is set if has_tail().
  void match_tail(const std::optional<log::Shared>& shared);

  // For a log that matches the primary's. True if its gaps are left to NACKs.
  bool choose_source(Instant now, const Backlog& backlog);
  // Offers what a standby has sent to `store`, which returns how many of the bytes it is done with.
  template <class Store>
  bool take_log(Instant now, const Store& store);
  // Loads a little more of the snapshot. `is_matched` says that match_tail() has been called for this
  // epoch's primary. True if it did any work.
  bool poll(Instant now, bool is_matched);

 private:
  struct Load {
    std::optional<Log> tail;
    std::optional<snapshot::Splicer> splicer;
    Instant began, progressed;
    std::uint64_t bytes = 0, replayed_bytes = 0;
    bool is_saved = false;  // So far, on a voter.
    Supply supply;
    Supply::Span span;  // The last that has ended.
    std::optional<Epoch> borrowed_in;
  };

  // The only place where the state changes.
  void enter(State next);
  const NamedDonor& donor() const { return asks_for_snapshot() ? snapshot_donor_ : log_fetch_.donor(); }
  Host& host();
  bool is_table_held() const;
  // Lends the table to the disk, to fold the log into the checkpoint.
  void make_room(Instant now);
  bool step(Instant now, bool is_matched);
  bool take_block(Instant now);
  bool replay_records(Instant now);
  void stop_saving();
  // For a loaded snapshot. False while it waits for the disk.
  bool conclude(Instant now);
  void finish(Instant now);
  void give_up(Instant now, std::string_view cause);

  Context& context_;
  State state_ = State::whole;
  bool is_held_table_sound_ = false;  // Nothing but the stall was wrong with it.
  LogFetch log_fetch_;
  NamedDonor snapshot_donor_;
  // For a voter's tail. It takes long to make, so it outlasts a try. A plain replica uses its log's.
  std::unique_ptr<log::Ring> tail_ring_;
  std::unique_ptr<Load> load_;  // While is_loading().
  std::string last_failure_;
};

template <class Store>
bool CatchUp::take_log(Instant now, const Store& store) {
  // More would hold up the node's own frames, and others on its core.
  constexpr std::size_t kBytesPerTurn = 64 * 1024;
  if (!is_fetching_log()) return false;
  const auto [position, bytes, end] = host().fetched(log::Transfer::log);
  if (bytes.empty()) {
    if (end) log_fetch_.on_end(now, *end);
    return end != nullptr;
  }
  log_fetch_.on_progress(now, position + bytes.size());
  const std::size_t taken = store(position, bytes.first(std::min(bytes.size(), kBytesPerTurn)));
  host().consume(log::Transfer::log, taken);
  return taken > 0;
}

}  // namespace tidecast::replication
