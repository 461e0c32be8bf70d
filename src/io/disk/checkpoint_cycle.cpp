#include "disk/checkpoint_cycle.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::disk {
namespace {

// Replaying even the smallest write misses the cache, and takes as long as loading this much of a checkpoint.
constexpr std::uint64_t kLeastWriteCost = 200;
// A log that stands still has no syncs to slow, and would never reach a voter's turn.
constexpr Duration kStillLog = 100ms;

}  // namespace

void CheckpointCycle::enter(State next) {
  const bool is_onward = static_cast<int>(next) == static_cast<int>(state_) + 1;
  require(next == State::cancelled ? is_under_way() : is_onward || next == State::idle,
          "a checkpoint moves one state on, or ends");
  state_ = next;
}

CheckpointCycle::Action CheckpointCycle::poll(Instant now, const Facts& facts) {
  switch (state_) {
    case State::idle:
    case State::due: begin(now, facts); return Action::none;
    case State::written: return finish(facts);
    case State::cancelled:
      cover<"checkpoint: one is cancelled">();
      enter(State::idle);
      return Action::give_up;
    default: return Action::none;
  }
}

void CheckpointCycle::begin(Instant now, const Facts& facts) {
  const bool is_urgent = is_paused_ || is_demanded_ || facts.is_room_short;
  if (state_ == State::idle && (is_urgent || is_due(facts))) {
    enter(State::due);
    most_log_bytes_ = facts.log_bytes + checkpoint_after_ / 2;
  }
  if (state_ != State::due || facts.is_rewinding || !(is_urgent || has_turn(now, facts))) return;
  scope_ = {is_urgent ? facts.start : facts.start.next(),
            is_paused_ ? snapshot::Records::carried : snapshot::Records::omitted, is_urgent};
  enter(State::scanning);
}

// The log must cost a start as much as the last checkpoint, and enough that a new one saves a ninth of what a
// start reads. So none is taken while the log only fills the table, as in an import.
bool CheckpointCycle::is_due(const Facts& facts) const {
  const std::uint64_t cost = std::max(facts.log_bytes, facts.log_writes * kLeastWriteCost);
  const std::uint64_t worthwhile =
      std::max(2 * facts.last_bytes, facts.table_bytes * 9 / 8) - facts.last_bytes;
  return facts.log_bytes >= checkpoint_after_ && cost >= worthwhile && facts.acknowledged > facts.start;
}

// All voters have the same log, so their checkpoints fall due together, and every sync would be slowed at
// once. Positions are the same on all of them too, so they take turns by those, with no message.
bool CheckpointCycle::has_turn(Instant now, const Facts& facts) {
  if (std::exchange(synced_, facts.synced) != facts.synced) moved_ = now;
  const std::uint64_t stretch = std::max<std::uint64_t>(checkpoint_after_ / kVoters, 1);
  return facts.synced.value / stretch % kVoters == voter_ || facts.log_bytes >= most_log_bytes_ ||
         now - moved_ >= kStillLog;
}

void CheckpointCycle::on_written(Position end) {
  if (state_ == State::cancelled) return;
  end_ = end;
  enter(State::written);
}

void CheckpointCycle::on_failed() {
  cover<"checkpoint: a scan fails">();
  enter(State::idle);
}

CheckpointCycle::Action CheckpointCycle::finish(const Facts& facts) {
  if (facts.is_rewinding) {
    cover<"checkpoint: one waits for an install or a truncation">();
    if (facts.is_log_stuck) enter(State::cancelled);  // A truncation needs a segment.
    return Action::none;
  }
  if (is_paused_) {
    enter(State::offered);
    return Action::offer;
  }
  // The acknowledgement may itself be waiting for this checkpoint. A peer's snapshot has none either.
  const bool is_awaited = is_demanded_ || facts.is_log_stuck;
  if (facts.synced < end_ || (!is_awaited && facts.acknowledged < end_)) return Action::none;
  if (facts.acknowledged < end_) cover<"checkpoint: a demanded one goes ahead of its acknowledgement">();
  is_demanded_ = false;
  enter(State::idle);
  return Action::publish;
}

void CheckpointCycle::cancel() {
  if (is_under_way()) enter(State::cancelled);
}

void CheckpointCycle::on_paused() {
  is_paused_ = true;
  start_over();
}

void CheckpointCycle::on_installed() {
  is_paused_ = is_demanded_ = false;
  start_over();
}

void CheckpointCycle::start_over() {
  if (state_ == State::due || state_ == State::offered) enter(State::idle);
  cancel();
}

}  // namespace tidecast::disk
