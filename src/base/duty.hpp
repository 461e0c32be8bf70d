#pragma once

#include <atomic>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast {

// The time that a loop spent in turns of one kind, such as those that did work. CPU time cannot tell that of
// a thread that polls. One thread adds, with no locked instruction, and any may read.
class alignas(kCacheLine) Duty {
 public:
  void add(Duration turn) {
    time_.store(time() + turn, std::memory_order_relaxed);
    turns_.store(turns() + 1, std::memory_order_relaxed);
  }

  Duration time() const { return time_.load(std::memory_order_relaxed); }
  std::uint64_t microseconds() const { return time() / 1us; }
  std::uint64_t turns() const { return turns_.load(std::memory_order_relaxed); }

 private:
  std::atomic<Duration> time_{};
  std::atomic<std::uint64_t> turns_{0};
};

}  // namespace tidecast
