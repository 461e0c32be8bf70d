#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/discard_gap.hpp"

namespace tidecast::client {

inline void raise_to(std::atomic<std::uint64_t>& highest, std::uint64_t number) {
  for (std::uint64_t seen = highest; seen < number && !highest.compare_exchange_weak(seen, number);) continue;
}

// The numbers that the next read must check, since a power cut may have discarded them. Each number that was
// ever read is among them, or is discarded only if one of them is. As a rule there is just one.
class NumbersRead {
 public:
  std::span<const std::uint64_t> all() const { return numbers_; }

  // A read that checked `checked` was served at `number`. It says nothing of what others read meanwhile.
  void on_served(std::span<const std::uint64_t> checked, std::uint64_t number) {
    const auto vouches = [](std::uint64_t higher, std::uint64_t lower) {
      return lower <= higher && higher - lower <= kLeastDiscardGap;
    };
    std::erase_if(numbers_, [&](std::uint64_t each) {
      return vouches(number, each) || std::ranges::count(checked, each) > 0;
    });
    if (std::ranges::none_of(numbers_, [&](std::uint64_t each) { return vouches(each, number); }))
      numbers_.push_back(number);
  }

  // The caller is told once. Carrying a discarded number on would refuse every later read.
  void on_discarded(std::uint64_t number) {
    std::erase_if(numbers_, [&](std::uint64_t each) { return each <= number; });
  }

 private:
  std::vector<std::uint64_t> numbers_;
};

}  // namespace tidecast::client
