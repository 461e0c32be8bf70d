#pragma once

#include <array>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::writes {

// Cache lines to fetch for writing, a few at a time beside other work. A processor has room for only some
// dozens of misses, and drops or stalls on the prefetches of a longer burst.
class Trickle {
 public:
  void add(const void* line) {
    lines_[end_] = line;
    end_ += end_ < kMostLines;
  }
  void add(Bytes bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += kCacheLine) add(&bytes[at]);
    if (!bytes.empty()) add(&bytes.back());
  }

  [[gnu::always_inline]] void fetch_some() {
    if (next_ + 2 > end_) return;
    __builtin_prefetch(lines_[next_], 1);
    __builtin_prefetch(lines_[next_ + 1], 1);
    next_ += 2;
  }
  void fetch_rest() {
    for (; next_ < end_; ++next_) __builtin_prefetch(lines_[next_], 1);
    next_ = end_ = 0;
  }

 private:
  // More would not stay in the cache, so they are left out.
  static constexpr std::size_t kMostLines = 1023;

  std::size_t next_ = 0, end_ = 0;
  std::array<const void*, kMostLines + 1> lines_{};
};

}  // namespace tidecast::writes
