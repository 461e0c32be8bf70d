#pragma once

#include <immintrin.h>

#include <atomic>
#include <thread>

namespace tidecast::groups {

// For work of under a microsecond, where a sleep would hold up a round of writes for fifty.
class SpinLock {
 public:
  void lock() {
    if (!try_lock())
      while (!take()) std::this_thread::yield();
  }
  // It waits for some microseconds, so it fails only if the holder is slow or has stalled.
  bool try_lock() {
    constexpr int kSpins = 256;
    for (int spins = 0; spins < kSpins; ++spins) {
      if (take()) return true;
      _mm_pause();
    }
    std::this_thread::yield();
    return false;
  }
  void unlock() { is_held_.clear(std::memory_order_release); }

 private:
  bool take() {
    return !is_held_.test(std::memory_order_relaxed) && !is_held_.test_and_set(std::memory_order_acquire);
  }

  std::atomic_flag is_held_;
};

}  // namespace tidecast::groups
