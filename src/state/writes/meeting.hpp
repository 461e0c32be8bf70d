#pragma once

#include <atomic>
#include <bit>

#include "base/types.hpp"

namespace tidecast::writes {

// Tells one of up to 16 threads that all the others have stopped. No call waits.
class Meeting {  // NOLINT(clang-analyzer-optin.performance.Padding): what changes has its own lines.
 public:
  explicit Meeting(std::size_t members) : all_((1U << members) - 1) {}

  // While no other thread uses it.
  void restart(std::size_t members) {
    all_ = (1U << members) - 1;
    state_ = 0;
  }

  // True for the last to arrive. It ends this meeting, and must tell the others before they go on.
  bool arrive(std::size_t member) {
    const std::uint32_t own = 1U << member;
    if (own == all_) return true;
    if (((state_.fetch_add(own) + own) & all_) != all_) return false;
    state_.store(0, std::memory_order_relaxed);
    return true;
  }

  // For one that cannot go on until all others have arrived, or have asked the same. Those go in turn.
  void ask_to_be_alone(std::size_t member) { state_.fetch_add(1U << (kAskedShift + member)); }
  bool is_alone(std::size_t member) const {
    const std::uint32_t state = state_.load(), asked = state >> kAskedShift;
    return ((state | asked) & all_) == all_ && std::cmp_equal(std::countr_zero(asked & ~state), member);
  }

 private:
  static constexpr int kAskedShift = 16;

  std::uint32_t all_;
  // A bit for each that has arrived, and one for each that has asked.
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> state_{0};
};

}  // namespace tidecast::writes
