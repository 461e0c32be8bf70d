#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/discard_gap.hpp"

namespace tidecast::client {

// Whether `lower` is discarded only if `higher` is.
inline bool vouches(std::uint64_t higher, std::uint64_t lower) {
  return lower <= higher && higher - lower <= kLeastDiscardGap;
}

// The numbers that the next read must check, since a power cut may have discarded them. Each number that was
// ever read is among them, or is discarded only if one of them is. As a rule there is just one.
class NumbersRead {
 public:
  std::span<const std::uint64_t> all() const { return numbers_; }

  // A read that checked `checked` was served at `number`. It says nothing of what others read meanwhile.
  void on_served(std::span<const std::uint64_t> checked, std::uint64_t number) {
    std::erase_if(numbers_, [&](std::uint64_t each) {
      return vouches(number, each) || std::ranges::count(checked, each) > 0;
    });
    if (std::ranges::none_of(numbers_, [&](std::uint64_t each) { return vouches(each, number); }))
      numbers_.push_back(number);
  }

  void on_discarded(std::uint64_t number) {
    std::erase_if(numbers_, [&](std::uint64_t each) { return each <= number; });
  }

 private:
  std::vector<std::uint64_t> numbers_;
};

}  // namespace tidecast::client
