// A restore or a recovery may keep writes and discard their numbers. Only its opening record says so, and
// that follows them, so a reader of the log must look ahead.
#pragma once

#include <algorithm>
#include <vector>

#include "log/lineage.hpp"

namespace tidecast::disk {

class Doubts {
 public:
  Doubts() = default;
  // For a log that has reached this epoch.
  explicit Doubts(Epoch newest) : newest_(newest) {}

  // Takes records in order. False once no later one can add any, which as a rule is at the first.
  bool look_at(const log::Record& record) {
    const log::RecordHeader& header = record.header;
    if (header.kind == log::RecordKind::opening && log::first_discarded(record) <= header.previous)
      spans_.emplace_back(log::first_discarded(record), header.previous);
    reached_ = header.epoch;
    return log::spans_restore(header.epoch, newest_);
  }
  // Whether the missing records before this one can hide no restore.
  bool may_skip_to(const log::RecordHeader& next) const {
    return !log::spans_restore(reached_, next.previous_epoch);
  }

  // The last number before the discarded ones that this write's is among, or else its own.
  Sequence last_sure(Sequence write) const {
    Sequence sure = write;
    for (const auto& [first, last] : spans_) {
      if (write <= last) sure = std::min(sure, first - 1);
    }
    return sure;
  }

 private:
  Epoch newest_, reached_;
  std::vector<std::pair<Sequence, Sequence>> spans_;
};

}  // namespace tidecast::disk
