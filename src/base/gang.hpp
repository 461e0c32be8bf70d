#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast {

// How many threads may help with a job, and where.
struct Helpers {
  std::size_t count = 0;
  std::vector<int> cores;  // Empty: those of the thread that starts them.
};

// Threads that help one other, their owner, through lists of short tasks. The owner takes every task that no
// helper has begun, so a helper without a core delays it only if it lost that core during a task. Once such
// waits have cost more than the help has saved, it works alone for a while.
class Gang {
 public:
  using Task = std::function<void(std::size_t number)>;

  Gang(const char* name, const Helpers& helpers);
  Gang(const Gang&) = delete;
  ~Gang();

  std::size_t size() const { return threads_.size() + 1; }  // With the owner.
  bool is_resting() const { return threads_.empty() || Clock::now() < rests_until_; }
  // Runs the tasks from 0 to `count` - 1, the first on this thread. Once all have ended, it throws what one
  // of them has thrown.
  void run(std::size_t count, const Task& task);
  // For the first task, while it has to wait for another. Lets other threads run.
  void wait();

 private:
  static constexpr int kStopped = -1;

  void help();
  // False if none was left.
  bool do_one();
  void attempt(std::size_t number) noexcept;
  void stop();

  Instant rests_until_{};
  Duration saved_{};   // Lately, less the waits.
  Duration waited_{};  // In this list.
  const Task* task_ = nullptr;
  std::size_t count_ = 0;
  std::atomic<bool> has_error_{false};
  std::exception_ptr error_;
  std::atomic<int> unbegun_{0}, unended_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace tidecast
