#include "disk/replay.hpp"

#include <algorithm>
#include <tuple>

#include "base/error.hpp"

namespace tidecast::disk {

void Replay::add(const log::Record& record) {
  Bytes staged = ring_.range(applied_.position, end_.position);
  while (applied_.position < std::min(record.header.committed, end_.position)) {
    const log::Record committed = *log::take_record(staged);
    if (!applier_.apply(committed)) {
      throw DoesNotFit(
          fmt::format("write {} in the log of {} does not fit the table: is `memory` lower than it was?",
                      committed.header.first().value, folder_));
    }
    applied_.advance(committed);
  }

  if (staged.size() + record.header.size > ring_.size()) {
    fail("the log of {} has more than {} bytes that may be uncommitted: raise `retransmit_buffer`", folder_,
         ring_.size());
  }
  std::byte* to = ring_.range(end_.position, end_.position + record.header.size).data();
  store_at(to, record.header);
  std::memcpy(to + sizeof record.header, record.body.data(), record.body.size());
  end_.advance(record);
}

log::Recovered Replay::finish(const log::Promise& saved) const {
  log::Promise promise = saved;
  if (end_.epoch > saved.epoch) {
    promise.epoch = end_.epoch;
    promise.voted_for = {};
  }
  return {promise, applied_, end_.position};
}

bool may_resume(const log::Kept& kept, const log::Promise& promise, const LogExtent& log) {
  return kept.cluster == promise.cluster && kept.applied.position >= log.checkpoint_end &&
         std::tie(kept.end.position, kept.end.epoch, kept.end.sequence) ==
             std::tie(log.end, log.last_epoch, log.last_sequence);
}

}  // namespace tidecast::disk
