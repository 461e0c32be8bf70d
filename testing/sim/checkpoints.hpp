#pragma once

#include "disk/checkpoint_cycle.hpp"
#include "sim/folder.hpp"
#include "sim/pipe.hpp"
#include "sim/scenario.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::sim {

// Stands in for the thread and the files of disk::Checkpointer. The decisions are the real cycle's.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its writer has parts on their own cache lines.
class Checkpoints {
 public:
  // Recovery would read the log from `start`, after a checkpoint of `last_bytes`.
  Checkpoints(World& world, const Scenario& scenario, NodeId voter, snapshot::Feed& feed, Position start,
              std::size_t last_bytes)
      : world_(world),
        scenario_(scenario),
        feed_(feed),
        cycle_(voter, scenario.checkpoint_after),
        facts_{.start = start, .last_bytes = last_bytes} {}

  disk::CheckpointCycle& cycle() { return cycle_; }
  const disk::CheckpointCycle& cycle() const { return cycle_; }
  void set_acknowledged(Position acknowledged) { facts_.acknowledged = acknowledged; }
  void on_logged(std::uint64_t writes) { facts_.log_writes += writes; }
  void set_room(bool is_short, bool is_log_stuck) {
    facts_.is_room_short = is_short;
    facts_.is_log_stuck = is_log_stuck;
  }
  bool has_scanned() const {
    return cycle_.is_under_way() &&
           (writer_ ? writer_->has_scanned() : cycle_.state() == disk::CheckpointCycle::State::written);
  }

  // A little more work, if some is due. True if it has put a checkpoint in `folder`.
  bool step(Folder& folder, bool is_rewinding);
  // When it has more to do without waiting for others.
  Instant wakeup() const { return is_working_ ? due_ : Instant::max(); }

  // The checkpoint that is offered.
  std::pair<log::Point, Buffer> take_fresh() { return {label_.end, file_.take()}; }
  void install(Folder& folder, const log::Point& end, Buffer snapshot);
  log::Point fold(Folder& folder, table::Table& table, Position to);

 private:
  void scan();
  void publish(Folder& folder, const disk::CheckpointLabel& label, Buffer snapshot);

  World& world_;
  const Scenario& scenario_;
  snapshot::Feed& feed_;
  disk::CheckpointCycle cycle_;
  disk::CheckpointCycle::Facts facts_;
  std::optional<snapshot::SnapshotWriter> writer_;
  Pipe file_;
  disk::CheckpointLabel label_;
  Instant due_{};
  bool is_working_ = false;
};

}  // namespace tidecast::sim
