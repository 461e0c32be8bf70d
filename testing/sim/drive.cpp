#include "sim/drive.hpp"

namespace tidecast::sim {

void Drive::truncate(Position end) {
  asked_ = std::min(asked_, end);
  commands_.push_back({asked_, end});
}

void Drive::install(const log::Point& end, Buffer snapshot) {
  asked_ = end.position;
  acknowledged_ = {};
  commands_.push_back({{}, Install{end, std::move(snapshot)}});
}

Instant Drive::start_next() {
  if (!due_) {
    writing_to_ = commands_.empty() ? asked_ : commands_.front().after;
    if (commands_.empty() && writing_to_ <= parts_.folder.log_end()) return Instant::max();
    Dice& dice = parts_.world.dice;
    const Duration usual = parts_.scenario.sync;
    const bool is_rewind = writing_to_ <= parts_.folder.log_end() &&
                           !std::holds_alternative<log::Promise>(commands_.front().action);
    const bool is_slow = dice.chance(is_rewind ? 0.5 : 0.02);
    due_ = parts_.world.now() + dice.between(usual / 2, is_slow ? 6 * usual : usual);
    if (parts_.world.now() < slow_until_) *due_ += slowness_;
  }
  return std::max(*due_, hung_until_);
}

bool Drive::finish_due(bool may_checkpoint) {
  if (!may_checkpoint) abandon_checkpoint();
  if (!due_ || parts_.world.now() < std::max(*due_, hung_until_)) return true;
  if (is_full_) return false;
  due_.reset();
  // The ring is read as late as it can be, to catch a node that reuses it too soon.
  if (const Position end = parts_.folder.log_end(); writing_to_ > end) {
    append_records(parts_.ring.range(end, writing_to_));
  } else {
    carry_out(commands_.front());
    commands_.pop_front();
    commands_done_++;
  }
  if (may_checkpoint && commands_.empty()) continue_checkpoint();
  return true;
}

void Drive::finish_all() {
  while (!is_full_ && hung_until_ <= parts_.world.now() && start_next() != Instant::max()) {
    due_ = parts_.world.now();
    require(finish_due(false), "a disk that is not full does not fail");
  }
}

void Drive::crash() {
  abandon_checkpoint();
  if (!due_) return;
  Dice& dice = parts_.world.dice;
  if (const Position end = parts_.folder.log_end(); writing_to_ > end) {
    parts_.world.count(Event::torn_write);
    append_records(
        whole_records(parts_.ring.range(end, writing_to_), dice.below(3 * (writing_to_ - end) / 2)));
  } else if (dice.chance(0.5)) {
    carry_out(commands_.front());
  }
}

void Drive::append_records(Bytes records) {
  append(parts_.folder.log, records);
  while (const auto record = log::take_record(records))
    Oracle::on_synced(parts_.node, parts_.oracle.find(record->header.epoch, record->header.last()));
  require(records.empty(), "the log is given whole records");
}

void Drive::carry_out(Command& command) {
  Folder& folder = parts_.folder;
  if (const auto* promise = std::get_if<log::Promise>(&command.action)) {
    if (promise->epoch < folder.promise.epoch) violate(kEpochs, "node {} saved an older epoch", parts_.node);
    folder.promise = *promise;
  } else if (const auto* end = std::get_if<Position>(&command.action)) {
    require(*end >= folder.checkpoint_end, "a log is never truncated below its checkpoint");
    if (*end >= folder.log_end()) return;
    abandon_checkpoint();
    folder.log.resize(*end - folder.log_start);
  } else {
    auto& [point, snapshot] = std::get<Install>(command.action);
    abandon_checkpoint();
    folder = {folder.promise, std::move(snapshot), point.position, point.position};
    Oracle::on_synced(parts_.node, parts_.oracle.find(point.epoch, point.sequence));
  }
}

void Drive::continue_checkpoint() {
  Folder& folder = parts_.folder;
  if (!checkpoint_) {
    const bool is_due = folder.log_end() - folder.checkpoint_end >= parts_.scenario.checkpoint_after;
    if (is_due && acknowledged_ > folder.checkpoint_end)
      checkpoint_.emplace(parts_.feed, folder.checkpoint_end.next(), parts_.world.dice.spread(4096, 65536));
    return;
  }
  if (!checkpoint_->is_written)
    checkpoint_->is_written =
        checkpoint_->writer.step(checkpoint_->file.sink()) == snapshot::SnapshotWriter::Step::done;
  const Position end = checkpoint_->writer.end().position;
  if (!checkpoint_->is_written || std::min(acknowledged_, folder.log_end()) < end) return;

  folder.checkpoint = checkpoint_->file.take();
  folder.checkpoint_end = end;
  folder.trim(end - std::min(end.value, parts_.scenario.retain_log));
  checkpoint_.reset();
  parts_.world.mark(Event::checkpoint, parts_.node);
}

}  // namespace tidecast::sim
