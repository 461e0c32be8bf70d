#pragma once

#include <deque>
#include <variant>

#include "disk/custody.hpp"
#include "sim/checkpoints.hpp"
#include "sim/oracle.hpp"

namespace tidecast::sim {

// Stands in for disk::Disk during one incarnation: one slow operation at a time, and checkpoints beside them.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its checkpoints are aligned.
class Drive {
 public:
  struct Parts {
    World& world;
    const Scenario& scenario;
    Oracle& oracle;
    NodeId node;
    Folder& folder;
    const log::Ring& ring;
    snapshot::Feed& feed;
  };
  Drive(const Parts& parts, const log::Promise& recovered);
  Drive(const Drive&) = delete;

  // These mean what Disk's do.
  void write_to(Position end) { asked_ = std::max(asked_, end); }
  void save(const log::Promise& promise);
  void truncate(Position end);
  void install(const log::Point& end, Position shared, Buffer snapshot);
  void pause();
  void resume(Position shared);
  void set_acknowledged(Position acknowledged);
  void set_stranded(bool is_stranded) { is_stranded_ = is_stranded; }
  // Its voter has told a primary that so much is synced.
  void on_confirmed(Position synced);
  log::DiskProgress progress();
  void remake(const log::Point& applied, Position end);
  log::Point fold(table::Table& table, Position to);
  void abandon_checkpoint();
  // The last that it was asked to save, which outlasts its files.
  const log::Promise& promise() const { return custody_.promise(); }
  // What its readers see.
  const Folder& files() const { return *files_; }

  // Finishes what is due. False if the disk has failed, which ends the process.
  [[nodiscard]] bool finish_due();
  // Starts the next operation, and returns when to come back.
  Instant start_next();

  void hang_until(Instant time) { hung_until_ = time; }
  // Until then, each operation takes `extra` longer.
  void slow_until(Instant time, Duration extra) {
    slow_until_ = time;
    slowness_ = extra;
  }
  void set_full(bool is_full) { is_full_ = is_full; }
  // Its log has no room for another record until a new checkpoint is in place.
  void cramp() { is_cramped_ = true; }
  bool is_cramped() const { return is_cramped_; }
  // It has no room for a snapshot, or for the checkpoint that ends a pause, until its checkpoint is replaced.
  void crowd() { is_crowded_ = true; }
  bool is_crowded() const { return is_crowded_; }
  // If not, it asks for a fold.
  bool has_room_for_table();
  // Deletes some of the folder's files. They are written as before, until the loss is noticed at `noticed`.
  // If it is only a spare, a start would still take the rest.
  void lose_files(Instant noticed, bool is_only_a_spare = false);
  // From lose_files() until the folder is whole again.
  bool has_lost_files() const {
    return notices_loss_ != Instant::max() || custody_.state() != disk::Custody::State::whole;
  }
  // As a clean stop does, unless the disk hangs or is full.
  void finish_all();
  // The operation under way ends anywhere between untouched and done.
  void crash();

  bool is_checkpoint_long = false;  // A scenario sets it to stand in for the checkpoint of a large table.

 private:
  struct Truncate {
    Position end;
    bool is_rewind = false;  // The disk may hold some of what it cuts.
  };
  struct Install {
    log::Point end;
    Position shared;
    Buffer snapshot;
  };
  struct Pause {};
  struct Remake {
    log::Promise promise;
    log::Point start;
    Buffer records;
    std::size_t steps_done = 0;
  };
  using Action = std::variant<log::Promise, Truncate, Install, Pause, Remake>;
  struct Command {
    Position after;  // The log is written up to here first.
    Action action;
  };

  bool has_files() const { return custody_.state() != disk::Custody::State::lost; }
  void push(Action action);
  // For a command after which the ring beyond `limit` may change.
  void stop_reading_at(Position limit);
  // What the write under way takes from the ring.
  Bytes writing() const;
  bool is_rewinding() const;
  bool is_log_held() const;
  bool is_log_stuck() const { return is_log_held() && checkpoints_->has_scanned(); }
  Instant next_operation();
  void finish_operation();
  void append_records(Bytes records);
  // False if it takes another operation.
  bool carry_out(Action& action);
  bool continue_remake(Remake& remake);
  // At every step of a remake.
  void check_half_made() const;
  // A real disk gives readers what its log holds before `shared`.
  void check_shared(const Install& install) const;
  void finish_remake_if_due();
  void give_up_files();

  Parts parts_;
  disk::Custody custody_;
  // Or `unnamed_`, from a loss until there is a new log. Then `remade_`, until that has its checkpoint.
  Folder* files_ = &parts_.folder;
  Folder unnamed_, remade_;
  // From the loss of a whole folder until a new checkpoint replaces it.
  struct Loss {
    Position log_end;  // Of the files that were given up.
    bool could_start = false;
    Position confirmed;  // As synced, since then.
  };
  std::optional<Loss> loss_;
  Instant notices_loss_ = Instant::max(), may_remake_{};
  std::optional<Checkpoints> checkpoints_;  // While it has files.

  Position asked_;
  std::deque<Command> commands_;
  std::uint64_t commands_done_ = 0;
  std::optional<Instant> due_;
  Position writing_to_;           // If that is beyond the log's end, the operation under way is a write.
  std::optional<Buffer> staged_;  // That write's records, once the ring may have changed.
  Instant hung_until_{}, slow_until_{};
  Duration slowness_{};
  bool is_full_ = false, is_cramped_ = false, is_stranded_ = false;
  bool is_crowded_ = false, wants_fold_ = false;
};

}  // namespace tidecast::sim
