// The one clock: CLOCK_MONOTONIC_RAW, which time daemons neither step nor slew.
#pragma once

#include <chrono>
#include <ctime>

namespace tidecast {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

struct Clock {
  using duration = Duration;
  using time_point = std::chrono::time_point<Clock, Duration>;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_MONOTONIC_RAW, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
};

using Instant = Clock::time_point;

inline timespec to_timespec(Duration time) { return {time / 1s, (time % 1s).count()}; }
inline double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline double to_microseconds(Duration time) { return static_cast<double>(time.count()) / 1e3; }

}  // namespace tidecast
