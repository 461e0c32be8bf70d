#pragma once

#include <algorithm>
#include <mutex>

#include "base/budget.hpp"

namespace tidecast::transfer {

// Shares one rate among threads, in the order that they ask.
class Throttle {
 public:
  explicit Throttle(std::uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // How long to wait before sending `bytes`.
  Duration reserve(std::size_t bytes, Instant now) {
    const std::scoped_lock lock(mutex_);
    budget_.spend(now, Duration(1s) * bytes / bytes_per_second_);
    return std::max(budget_.free_at() - now, Duration{});
  }

 private:
  // Unused time that may be made up for, since sleeps overshoot.
  static constexpr Duration kCredit = 2ms;

  std::uint64_t bytes_per_second_;
  std::mutex mutex_;
  Budget budget_{kCredit};
};

}  // namespace tidecast::transfer
