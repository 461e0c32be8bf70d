#pragma once

#include <array>
#include <optional>

#include "base/types.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// Decides how a voter gets a table back when no primary gives it one. docs/design/states.md has the table.
//
// A voter without a table cannot lead, and the others may be unable to as well: their logs are lesser, they
// have not joined, or they have no table either. So in the end it loads one from its own disk. If its disk
// needs a table too, it borrows one from a voter that could lead, and failing that it exits.
class Rescue {
 public:
  enum class State {
    idle,        // It has a table.
    doubting,    // Its table is suspect, and an epoch may be waiting for a checkpoint of it.
    waiting,     // It has none, and leaves that to a primary for now.
    abstaining,  // It votes for nobody: a primary that cannot give it a snapshot would keep it from
                 // borrowing.
    borrowing,   // It loads another voter's table.
    reloading,   // It loads the table from its disk, which takes one turn.
  };

  // What a voter without a table knows.
  struct Plight {
    struct Voter {
      Instant probed = Instant::min();
      Instant beaconed = Instant::min();  // One that is not yet a member sends no beacons.
      bool is_serving = false;
      bool can_lead = false;
    };
    bool needs_table = false;  // As in DiskState.
    bool is_log_on_disk = false;
    Instant heard_primary{};
    Instant heard_opened{};  // The same, but not of a primary whose epoch is waiting to open.
    std::array<Voter, kVoters> voters;
    bool hears_open_epoch = false;
    std::uint64_t snapshots_refused = 0;  // Since it started.
  };

  struct Step {
    enum class Kind { wait, borrow, reload, exit };
    Kind kind = Kind::wait;
    NodeId lender = 0;
    bool prefers_network_b = false;
  };

  Rescue(NodeId node, const Timers& timers) : node_(node), timers_(timers) {}

  State state() const { return state_; }
  bool abstains(Instant now) const { return state_ == State::abstaining && now < abstains_until_; }

  // Each turn calls one of these four.
  void on_whole(Instant now) {
    if (state_ != State::idle) enter(State::idle);
    last_undoubted_ = now;
    refused_since_ = Instant::max();
  }
  // True once the table is to be condemned. Only an open epoch decides whose hash is right, and no checkpoint
  // is taken of a suspect table. Without a table the voter can vote, and take a snapshot.
  [[nodiscard]] bool on_holding_up(Instant now);
  void on_loading(Instant now, bool is_borrowed);
  [[nodiscard]] Step on_wanting(Instant now, const Plight& plight);

 private:
  // The only place where the state changes.
  void enter(State next);
  void wait(Instant now);
  // Empty unless it is to borrow, or waits to.
  std::optional<Step> try_to_borrow(Instant now, const Plight& plight);
  // Whether enough of them have been up since then for an election that this voter's table might allow.
  bool has_voters(Instant since, const Plight& plight) const;

  const NodeId node_;
  const Timers& timers_;
  State state_ = State::idle;
  Instant last_undoubted_{};
  Instant last_acted_{};  // It condemned or reloaded its table, so the others get their time to elect again.
  Instant lacked_voters_{};
  std::uint64_t snapshots_refused_ = 0;
  Instant refused_since_ = Instant::max();  // Its first bad snapshot since it had a table or an open epoch.
  Instant abstains_until_{}, next_loan_{};
  NodeId loans_ = 0;
};

}  // namespace tidecast::replication
