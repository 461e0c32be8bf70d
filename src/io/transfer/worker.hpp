#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/start_thread.hpp"

namespace tidecast::transfer {

// A thread that runs one job at a time. The caller never waits for it.
class Worker {
 public:
  Worker(const char* name, std::span<const int> cores)
      : thread_(start_thread(name, cores, [this](const std::stop_token& stop) { serve(stop); })) {}

  // After the job under way, and in place of one that has not begun.
  void run(std::function<void()> job) {
    {
      const std::scoped_lock lock(mutex_);
      next_ = std::move(job);
    }
    has_next_.notify_one();
  }

 private:
  void serve(const std::stop_token& stop) {
    for (;;) {
      std::unique_lock lock(mutex_);
      if (!has_next_.wait(lock, stop, [&] { return next_ != nullptr; })) return;
      const std::function<void()> job = std::exchange(next_, nullptr);
      lock.unlock();
      job();
    }
  }

  std::mutex mutex_;  // Held only to move `next_`.
  std::condition_variable_any has_next_;
  std::function<void()> next_;
  std::jthread thread_;
};

}  // namespace tidecast::transfer
