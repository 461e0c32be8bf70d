#include "sim/checkpoints.hpp"

#include "snapshot/snapshot.hpp"

namespace tidecast::sim {

using Action = disk::CheckpointCycle::Action;
using State = disk::CheckpointCycle::State;

bool Checkpoints::step(Folder& folder, bool is_rewinding) {
  if (world_.now() < due_) return false;
  is_working_ = false;
  facts_.synced = folder.log_end();
  facts_.log_bytes = std::max(facts_.synced, facts_.start) - facts_.start;
  facts_.table_bytes = feed_.table().used();
  facts_.is_rewinding = is_rewinding;
  const Action action = cycle_.poll(world_.now(), facts_);
  if (action == Action::give_up) writer_.reset();
  if (cycle_.state() == State::scanning) scan();
  if (action != Action::publish) return false;
  require(label_.end.position <= folder.log_end(), "a checkpoint ends within its log");
  publish(folder, label_, file_.take());
  folder.trim(facts_.start - std::min(facts_.start.value, scenario_.retain_log));
  return true;
}

void Checkpoints::scan() try {
  using Step = snapshot::SnapshotWriter::Step;
  Dice& dice = world_.dice;
  due_ = world_.now() + dice.between(scenario_.sync / 2, scenario_.sync);
  const auto& [least_start, records, is_urgent] = cycle_.scope();
  if (!writer_) {
    file_ = Pipe();
    writer_.emplace(feed_, least_start, dice.spread(4096, 65536), records, snapshot::Purpose::checkpoint);
  }
  Step step = writer_->step(file_.sink());
  while (step == Step::worked && is_urgent && dice.chance(0.8)) step = writer_->step(file_.sink());
  is_working_ = step != Step::waiting;
  if (step != Step::done) return;
  label_ = disk::CheckpointLabel::of_scan(writer_->start(), writer_->end());
  writer_.reset();
  cycle_.on_written(label_.end.position);
} catch (const Error&) {
  writer_.reset();
  cycle_.on_failed();
}

void Checkpoints::install(Folder& folder, const log::Point& end, Buffer snapshot) {
  folder = {.promise = folder.promise, .log_start = end.position};
  publish(folder, {.end = end}, std::move(snapshot));
  cycle_.on_installed();
}

log::Point Checkpoints::fold(Folder& folder, table::Table& table, Position to) {
  const log::Point state = folder.reload(table, std::max(to, folder.label.end.position));
  Pipe file;
  snapshot::write_still(table, state, file.sink());
  publish(folder, {.has_log = folder.has_log(), .end = state}, file.take());
  folder.trim(state.position);
  return state;
}

void Checkpoints::publish(Folder& folder, const disk::CheckpointLabel& label, Buffer snapshot) {
  folder.checkpoint = std::move(snapshot);
  folder.label = label;
  facts_.last_bytes = folder.label.stream_bytes = folder.checkpoint.size();
  facts_.start = label.log_start().position;
  facts_.log_writes = label.omitted_numbers;
}

}  // namespace tidecast::sim
