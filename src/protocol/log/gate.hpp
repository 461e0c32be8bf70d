// The body of a format record. See docs/design/formats.md.
#pragma once

#include <algorithm>

#include "base/formats.hpp"

namespace tidecast::log {

// An upgrade logs two. The first raises `needed`, and no earlier release takes it into its log. The second
// raises `written`, and is logged once the first is acknowledged. So any log, snapshot or frame that shows
// `written` proves that no earlier release can lead again, even if that second record is never committed.
//
// All zero in a log that has had none.
struct Gate {
  Format needed = 0;
  Format written = 0;
  std::uint32_t unused = 0;

  Format format() const { return std::max(written, kOldestFormat); }
  Format least_release() const { return std::max(needed, kOldestFormat); }
  bool is_half_open() const { return needed > written; }
  void expect_known(Format newest = kNewestFormat) const {
    if (needed > newest) throw LaterFormat("the cluster has been upgraded, so its log", needed, newest);
  }
};

}  // namespace tidecast::log
