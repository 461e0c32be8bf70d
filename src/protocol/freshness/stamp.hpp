#pragma once

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::freshness {

// A reading of the primary's clock, in nanoseconds. Zero means none.
using Stamp = Ordinal<struct StampTag>;

// One incarnation's stamps: its clock plus a random offset, so that nodes which share a machine's clock
// cannot come to depend on that.
class Stamper {
 public:
  explicit Stamper(std::uint64_t random) : offset_((random >> 4) + (1ULL << 60)) {}

  Stamp at(Instant now) const { return {offset_ + now.time_since_epoch().count()}; }
  Instant when(Stamp stamp) const { return Instant(Duration(stamp.value - offset_)); }

 private:
  std::uint64_t offset_;
};

}  // namespace tidecast::freshness
