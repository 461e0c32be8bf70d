// The benchmark's threads, and the cores that they run on.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/doorbell.hpp"

namespace tidecast::bench {

struct Seat {
  std::vector<int> cores;  // Empty: anywhere.
  Idle idle = Idle::sleep;

  // Call between turns of a loop.
  void rest(bool worked) const;
};

// Threads whose failure reaches the thread that started them. Its destructor stops and joins them.
class Crew {
 public:
  void start(const char* name, const Seat& seat, std::function<void(const std::stop_token&)> work);
  // Throws what a thread threw.
  void check() const;
  // Both also check().
  void join();
  void stop();

 private:
  mutable std::mutex mutex_;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidecast::bench
