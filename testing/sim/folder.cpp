#include "sim/folder.hpp"

#include "sim/pipe.hpp"
#include "snapshot/snapshot.hpp"
#include "writes/applier.hpp"

namespace tidecast::sim {

Bytes whole_records(Bytes records, std::size_t size) {
  const Bytes most = records.first(std::min(size, records.size()));
  Bytes rest = most;
  while (log::take_record(rest)) {
  }
  return most.first(most.size() - rest.size());
}

void Folder::trim(Position limit) {
  if (limit <= log_start) return;
  const std::size_t size = whole_records(log, limit - log_start).size();
  log.erase(log.begin(), log.begin() + static_cast<std::ptrdiff_t>(size));
  log_start = log_start + size;
}

log::Recovered Folder::recover(table::Table& table, log::Ring& ring) const {
  log::Point applied;
  if (!checkpoint.empty()) {
    Pipe file(checkpoint);
    if (snapshot::read_preamble(file.source()).capacity != table.capacity())
      fail("the checkpoint is damaged");
    applied = snapshot::load(file.source(), table);
  }

  log::Point end = applied;
  Position committed;
  for (Bytes rest = log_from(end.position); const auto record = log::take_record(rest);) {
    committed = std::max(committed, record->header.committed);
    end.advance(*record);
  }
  writes::Applier applier(table);
  Bytes staged = log_from(applied.position);
  while (applied.position < committed) {
    const log::Record record = log::take_record(staged).value();
    require(applier.apply(record), "a voter's own log fits its table");
    applied.advance(record);
  }
  require(staged.size() <= ring.size(), "what may be uncommitted fits the retransmit buffer");
  if (!staged.empty())
    std::memcpy(ring.range(applied.position, end.position).data(), staged.data(), staged.size());
  return {end.epoch > promise.epoch ? log::Promise{.epoch = end.epoch, .founded = promise.founded} : promise,
          applied, end.position};
}

}  // namespace tidecast::sim
