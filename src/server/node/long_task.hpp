#pragma once

#include <pthread.h>

#include <atomic>
#include <memory>

#include "base/clock.hpp"

namespace tidecast::node {

// Lets a watcher tell a thread that is busy with one long task from one that is stuck.
class LongTask {
 public:
  template <class Work>
  auto run(const Work& work) {
    clockid_t clock{};
    pthread_getcpuclockid(pthread_self(), &clock);
    clock_ = clock;
    const auto end = [](LongTask* task) { task->clock_ = kNone; };
    const std::unique_ptr<LongTask, decltype(end)> running(this);
    return work();
  }

  // Any thread. Whether one is under way, and its thread has run since the last call.
  bool has_got_on() {
    const clockid_t clock = clock_;
    timespec time{};
    if (clock == kNone || clock_gettime(clock, &time) != 0) return false;
    const Duration used = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    return used_.exchange(used) != used;
  }

 private:
  static constexpr clockid_t kNone = CLOCK_REALTIME;

  std::atomic<clockid_t> clock_{kNone};
  std::atomic<Duration> used_{};
};

}  // namespace tidecast::node
