#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace tidecast::lab {

// Calls job(0) to job(count - 1) on new threads, and rethrows a failure. For work that mostly waits: opening
// or closing a packet ring sleeps in the kernel for tens of milliseconds.
template <class Job>
void in_parallel(std::size_t count, Job job) {
  constexpr std::size_t kMostThreads = 96;
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> threads(std::min(count, kMostThreads));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < count; index = next++) job(index);
    });
  }
  for (auto& thread : threads) thread.get();
}

}  // namespace tidecast::lab
