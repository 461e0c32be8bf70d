#include "sim/folder.hpp"

#include "disk/contents.hpp"
#include "disk/replay.hpp"
#include "sim/pipe.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::sim {
namespace {

disk::LogExtent extent_of(const Folder& folder) {
  log::Point end = folder.label.end;
  const Position checkpoint_end = end.position;
  for (Bytes rest = folder.log_from(end.position); const auto record = log::take_record(rest);)
    end.advance(*record);
  return {checkpoint_end, end.position, end.epoch, end.sequence};
}

log::Point load_checkpoint(const Folder& folder, table::Table& table) {
  if (folder.checkpoint.empty()) return {};
  Pipe file(folder.checkpoint);
  snapshot::read_preamble(file.source());
  Bytes omitted = folder.log_from(folder.label.log_start().position);
  return snapshot::load(file.source(), table, [&](std::uint64_t most) {
    const Bytes records = whole_records(omitted, most);
    omitted = omitted.subspan(records.size());
    return records;
  });
}

}  // namespace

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
  has_mark = true;
  log.erase(log.begin(), log.begin() + static_cast<std::ptrdiff_t>(size));
  log_start = log_start + size;
}

void Folder::delete_some(Dice& dice) {
  const std::uint64_t which = dice.chance(0.3) ? 7 : dice.between(1, 7);
  if (which & 1) {
    promise = {};
    lacks_promise = true;
  }
  if (which & 2) {
    checkpoint.clear();
    label = {};
  }
  if (which & 4 && dice.chance(0.2)) {
    trim(log_start + dice.below(log.size() + 1));
  } else if (which & 4) {
    lacks_log |= has_log();
    log.clear();
    has_mark = false;
  }
  if (!has_log()) log_start = label.end.position;
}

log::Promise Folder::standing_promise() const {
  return old_end ? disk::promise_for_old_files(promise, *old_end) : promise;
}

bool Folder::is_refused() const {
  const auto span = has_log() ? std::optional(std::pair{log_start, log_end()}) : std::nullopt;
  if (old_end ? log_end() < *old_end : has_new_log) return true;
  return lacks_promise || lacks_log || disk::find_flaw(standing_promise(), label, span) != disk::Flaw::none;
}

log::Recovered Folder::recover(table::Table& table, log::Ring& ring,
                               const std::optional<log::Kept>& kept) const {
  if (is_refused()) fail("its files do not belong together");
  const bool resumes = kept && disk::may_resume(*kept, promise, extent_of(*this));
  if (kept && !resumes) table.clear();
  if (promise.secret != SlotSecret{}) table.set_secret(promise.secret);
  const log::Point applied = resumes ? kept->applied : load_checkpoint(*this, table);

  disk::Replay replay(table, ring, applied, "its folder");
  for (Bytes rest = log_from(applied.position); const auto record = log::take_record(rest);)
    replay.add(*record);
  log::Recovered recovered = replay.finish(standing_promise());
  if (resumes) recovered.kept_proof = kept->proven;
  return recovered;
}

log::Point Folder::reload(table::Table& table, Position to) const {
  table.clear();
  log::Point applied = load_checkpoint(*this, table);
  writes::Applier applier(table);
  for (Bytes rest = log_from(applied.position); applied.position < to;) {
    const log::Record record = log::take_record(rest).value();
    if (!applier.apply(record)) fail("a write of its log does not fit the table");
    applied.advance(record);
  }
  require(applied.position == to, "a folder holds the state that its node had applied");
  return applied;
}

}  // namespace tidecast::sim
