#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "client/numbers_read.hpp"

namespace tidecast::client {

// The highest number that some readers have returned in each book. It has no lock, so that it costs a read
// little, and works in a forked child.
class Floors {
 public:
  struct Floor {
    // The floor vouches for every number that was returned, so no discard goes unseen. If `to` and the floor
    // are too far apart for that, this does nothing, and returns the lower, which the caller must first find
    // to be `kept`, or `lost`. Otherwise it returns 0.
    [[nodiscard]] std::uint64_t raise(std::uint64_t to, std::uint64_t kept = 0) {
      for (std::uint64_t was = number.load(std::memory_order_acquire);;) {
        const std::uint64_t lower = std::min(was, to);
        if (!vouches(std::max(was, to), lower) && lower != kept && lower > lost) return lower;
        if (was >= to || number.compare_exchange_weak(was, to)) return 0;
      }
    }

    const std::uint64_t book;
    Floor* next;
    std::atomic<std::uint64_t> number = 0;
    std::atomic<std::uint64_t> lost = 0;  // A number that a read has been refused for, since it is discarded.
  };

  Floors() = default;
  Floors(const Floors&) = delete;
  ~Floors() {
    for (Floor* floor = first_; floor;) delete std::exchange(floor, floor->next);
  }

  Floor& of(std::uint64_t book) {
    for (;;) {
      Floor* first = first_;
      for (Floor* floor = first; floor; floor = floor->next)
        if (floor->book == book) return *floor;
      auto* const added = new Floor{book, first};
      if (first_.compare_exchange_strong(first, added)) return *added;
      delete added;
    }
  }

 private:
  std::atomic<Floor*> first_ = nullptr;
};

}  // namespace tidecast::client
