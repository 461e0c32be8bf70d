// The one clock: CLOCK_MONOTONIC_RAW, which time daemons neither step nor slew, plus the time for which the
// machine has been suspended.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <ctime>

namespace tidecast {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

// The time for which the machine has been suspended. Any thread may ask, and `read` gives a clock's time.
class Suspends {
 public:
  // A suspend moves the coarse date, which is cheap to read and otherwise changes only at the kernel's ticks.
  Duration sum(auto read) {
    const Duration date = read(CLOCK_REALTIME_COARSE);
    if (date != measured_on_.load(std::memory_order_acquire)) [[unlikely]]
      measure(date, read);
    return sum_.load(std::memory_order_relaxed);
  }

 private:
  // They add up to the lead of CLOCK_BOOTTIME over CLOCK_MONOTONIC, which are slewed alike. The sum moves
  // only as far as the readings prove, so it is exactly zero on a machine that has never been suspended.
  // Readings replace only a sum that is older than they are, since a suspend may have followed them.
  [[gnu::noinline]] void measure(Duration date, auto read) {
    for (Duration known = sum_.load();;) {
      const Duration before = read(CLOCK_MONOTONIC), boot = read(CLOCK_BOOTTIME),
                     after = read(CLOCK_MONOTONIC);
      if (!sum_.compare_exchange_strong(known, std::clamp(known, boot - after, boot - before))) continue;
      // Readings that were interrupted are good enough for this call only.
      if (after - before < 1us) measured_on_.store(date, std::memory_order_release);
      return;
    }
  }

  std::atomic<Duration> measured_on_, sum_;
};

class Clock {
 public:
  using duration = Duration;
  using time_point = std::chrono::time_point<Clock, Duration>;

  static time_point now() {
    const auto read = [](clockid_t clock) -> Duration {
      timespec time{};
      clock_gettime(clock, &time);
      return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    };
    const Duration suspended = suspends_.sum(read);
    return time_point(read(CLOCK_MONOTONIC_RAW) + suspended);
  }

 private:
  static inline constinit Suspends suspends_;
};

using Instant = Clock::time_point;

inline timespec to_timespec(Duration time) { return {time / 1s, (time % 1s).count()}; }
inline double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline double to_microseconds(Duration time) { return static_cast<double>(time.count()) / 1e3; }

}  // namespace tidecast
