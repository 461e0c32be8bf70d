#pragma once

#include <algorithm>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::transfer {

// How far one stage of a transfer may run ahead of the next: by what that has lately taken in kSpan.
//
// A snapshot's receiver must keep all the log that passes while a block is on its way. So a buffer is bounded
// in time, since one that is bounded in bytes holds seconds of a slow stream.
class Lead {
 public:
  // A few of the naps in which either stage waits for the other, and a turn of the scheduler.
  static constexpr Duration kSpan = 10ms;

  // `taken` is how far the next stage has come.
  std::uint64_t bytes(Instant now, Position taken) {
    if (const Duration length = now - began_; length >= kSpan) {
      last_ = (taken - first_) * static_cast<std::uint64_t>(kSpan / 1us) /
              static_cast<std::uint64_t>(length / 1us);
      began_ = now;
      first_ = taken;
    }
    return std::max(last_, taken - first_);
  }

 private:
  Instant began_{};  // The span under way,
  Position first_;   // and what had been taken by then.
  std::uint64_t last_ = 0;
};

}  // namespace tidecast::transfer
