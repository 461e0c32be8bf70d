#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "base/types.hpp"
#include "table/racy.hpp"

namespace tidecast::client {

// Lets any threads read a map that one thread is changing, with no lock, and with no store to a line that
// they share.
//
// Before the writer changes or moves a key, it marks that key's stripe with a number above the published one.
// A reader takes the published number, copies a key, and keeps the copy only if its stripe is no higher.
// What is too rare to be worth such care, above all the freeing of memory, is done with the gate closed.
class ReadGate {
 public:
  // One short read. It never waits.
  class Pass {
   public:
    explicit Pass(ReadGate& gate) : readers_(gate.lanes_[own_lane()].readers) {
      ++readers_;
      is_valid_ = !gate.is_closed_;
    }
    Pass(const Pass&) = delete;
    ~Pass() { readers_.fetch_sub(1, std::memory_order_release); }

    explicit operator bool() const { return is_valid_; }

   private:
    std::atomic<std::uint32_t>& readers_;
    bool is_valid_;
  };

  // For the writer. It waits for the passes that are in use. A map that nobody shares has no gate.
  class Closed {
   public:
    explicit Closed(ReadGate* gate) : gate_(gate) {
      if (!gate) return;
      gate->is_closed_ = true;
      for (const Lane& lane : gate->lanes_) {
        while (lane.readers != 0) std::this_thread::yield();
      }
    }
    Closed(const Closed&) = delete;
    ~Closed() {
      if (gate_) gate_->is_closed_.store(false, std::memory_order_release);
    }

   private:
    ReadGate* const gate_;
  };

  // For the writer.

  void mark(std::uint64_t hash) {
    stripes_[hash % kStripes].store(next_, std::memory_order_relaxed);
    table::fence<std::memory_order_release>();
  }
  // Between writes. It has risen if anything was marked.
  void publish(std::uint64_t number) {
    published_.store(number, std::memory_order_release);
    next_ = number + 1;
  }
  // While it is closed, before a number that may be lower.
  void forget_marks() {
    for (auto& stripe : stripes_) stripe.store(0, std::memory_order_relaxed);
  }

  // For readers.

  std::uint64_t published() const { return published_.load(std::memory_order_acquire); }
  // Whether all that was read of that key since published() gave `number` is as it was at that number.
  bool holds(std::uint64_t hash, std::uint64_t number) const {
    table::fence<std::memory_order_acquire>();
    return stripes_[hash % kStripes].load(std::memory_order_relaxed) <= number;
  }
  const void* stripe_of(std::uint64_t hash) const { return &stripes_[hash % kStripes]; }

 private:
  static constexpr std::size_t kLanes = 64, kStripes = 4096;

  // Processors fetch lines in pairs.
  struct alignas(2 * kCacheLine) Lane {
    std::atomic<std::uint32_t> readers{0};
  };

  static std::size_t own_lane() {
    static std::atomic<std::size_t> threads{0};
    thread_local const std::size_t lane = threads++ % kLanes;
    return lane;
  }

  std::array<Lane, kLanes> lanes_;
  alignas(kCacheLine) std::atomic<bool> is_closed_{false};
  alignas(kCacheLine) std::atomic<std::uint64_t> published_{0};
  alignas(kCacheLine) std::uint64_t next_ = 1;
  alignas(kCacheLine) std::array<std::atomic<std::uint64_t>, kStripes> stripes_{};
};

// These read what the writer may be changing. ThreadSanitizer must skip them, and so they cannot use the
// C library there.

template <class T>
[[gnu::no_sanitize_thread]] T glance(const T& word) {
  return __atomic_load_n(&word, __ATOMIC_RELAXED);
}

inline void copy_racing(std::string_view shared, char* to) {
  if constexpr (table::kThreadSanitizer) {
    for (const char& each : shared) *to++ = glance(each);
  } else {
    shared.copy(to, shared.size());
  }
}

inline bool equals_racing(std::string_view shared, std::string_view own) {
  if constexpr (table::kThreadSanitizer) {
    return std::ranges::equal(shared, own, {}, [](const char& each) { return glance(each); });
  } else {
    return shared == own;
  }
}

}  // namespace tidecast::client
