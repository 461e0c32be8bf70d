#pragma once

#include "base/clock.hpp"
#include "snapshot/feed.hpp"

namespace tidecast::disk {

// When a voter takes a checkpoint, and when that may replace the last one. It has no I/O, thread or clock, so
// the simulator runs it too.
class CheckpointCycle {
 public:
  enum class State {
    idle,
    due,  // It waits for this voter's turn.
    scanning,
    written,    // It is synced, and waits for the log and the acknowledgement to reach its end.
    offered,    // It needs no log, and a paused log may resume from it.
    cancelled,  // Its writer has yet to give it up.
  };
  // What the writer is to do with its checkpoint.
  enum class Action { none, publish, offer, give_up };

  struct Facts {
    Position start;                // Where recovery would start to read the log.
    Position synced;               // Where the log on disk ends.
    Position acknowledged;         // Of that log's history.
    std::uint64_t log_bytes = 0;   // On disk, since `start`.
    std::uint64_t log_writes = 0;  // The same.
    std::uint64_t last_bytes = 0;  // Of the checkpoint in place.
    std::uint64_t table_bytes = 0;
    // An install or a truncation is asked for and not done, so the table may be of another history than the
    // log.
    bool is_rewinding = false;
    bool is_room_short = false;  // The log must soon reuse its segments.
    bool is_log_stuck = false;   // It waits for room, and the checkpoint under way has left it none.
  };

  CheckpointCycle(NodeId voter, std::uint64_t checkpoint_after)
      : voter_(voter), checkpoint_after_(checkpoint_after) {}

  State state() const { return state_; }
  // Of the checkpoint under way. Only poll() changes them.
  struct Scope {
    Position least_start;
    snapshot::Records records{};
    bool is_urgent = false;
  };
  const Scope& scope() const { return scope_; }
  bool is_under_way() const { return state_ == State::scanning || state_ == State::written; }
  bool is_demanded() const { return is_demanded_; }
  // The end of the checkpoint that is offered, or zero.
  Position resumable() const { return state_ == State::offered ? end_ : Position{}; }

  // For the writer. It does what poll() says before anything else is called, and scans if that is the state.
  Action poll(Instant now, const Facts& facts);
  void on_written(Position end);
  void on_failed();

  // For the others.
  void demand() { is_demanded_ = true; }
  // The table is about to be replaced. A checkpoint that is offered stays good.
  void cancel();
  // The log has stopped. Each pause gets a new checkpoint.
  void on_paused();
  // A peer's snapshot, or the checkpoint that was offered, has replaced the checkpoint and the log.
  void on_installed();

 private:
  // The only place where the state changes.
  void enter(State next);
  void begin(Instant now, const Facts& facts);
  Action finish(const Facts& facts);
  bool is_due(const Facts& facts) const;
  bool has_turn(Instant now, const Facts& facts);
  void start_over();

  const NodeId voter_;
  const std::uint64_t checkpoint_after_;
  State state_ = State::idle;
  Scope scope_;
  Position end_;
  // While one is due.
  std::uint64_t most_log_bytes_ = 0;
  Position synced_;
  Instant moved_;
  bool is_demanded_ = false, is_paused_ = false;
};

}  // namespace tidecast::disk
