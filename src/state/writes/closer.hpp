#pragma once

#include "writes/latch.hpp"
#include "writes/run.hpp"

namespace tidecast::writes {

// Where the node's thread finds a decided batch. `turn` is one more than the batch's index, once it is there.
struct alignas(2 * kCacheLine) Result {
  std::atomic<std::uint64_t> turn{0};
  Decided decided;

  void post(std::uint64_t index, const Decided& closed) {
    decided = closed;
    turn.store(index + 1, std::memory_order_release);
  }
};

// Closes the sequencer's runs on a thread of its own, in order, and posts their results. That takes every
// byte of a batch, of which the sequencer's thread needs few.
//
// Invariant: no run is closed after one that was damaged.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): each thread's members have their own lines.
class Closer {
 public:
  static constexpr std::size_t kMostRuns = 8;

  // It clears `is_sound` if a run is damaged.
  explicit Closer(std::atomic<bool>& is_sound) : is_sound_(is_sound) {}

  // For its own thread. False if it has nothing to do yet.
  bool work();

  // These are for the sequencer's thread. Each batch is expected as it is evaluated, and handed over once it
  // is sealed.
  bool has_room() { return has_at_most(kMostRuns - 1); }
  bool is_idle() { return has_at_most(0); }
  bool awaits_run() const { return handed_ < expected_; }
  void expect(const Requests& requests, Result& result, std::uint64_t index);
  void hand(Run& run);

  // These are for a thread that keeps both others out. halt() is false if the closer's is still at work once
  // `patience` has run out.
  bool halt(Patience& patience) { return latch_.close(patience); }
  // Closes the runs that are left, and returns how many it had to drop.
  std::size_t drain();
  void open() { latch_.open(); }

 private:
  // Both turns are one more than the count of earlier tasks, once their part is there.
  struct alignas(2 * kCacheLine) Task {
    std::atomic<std::uint64_t> expected{0}, handed{0};
    const Requests* requests = nullptr;
    Result* result = nullptr;
    std::uint64_t index = 0;
    Run* run = nullptr;
  };

  bool has_at_most(std::size_t runs) {
    if (expected_ - seen_closed_ > runs) seen_closed_ = closed_.load(std::memory_order_acquire);
    return expected_ - seen_closed_ <= runs;
  }
  Task& task(std::uint64_t count) { return tasks_[count % kMostRuns]; }
  bool close_next();
  bool fetch_next();

  std::array<Task, kMostRuns> tasks_;

  // The sequencer's.
  std::uint64_t expected_ = 0, handed_ = 0, seen_closed_ = 0;

  // Whoever holds the latch changes the rest.
  alignas(2 * kCacheLine) Latch latch_;
  std::atomic<bool>& is_sound_;
  bool has_met_damage_ = false;
  std::uint64_t fetched_ = 0;
  alignas(2 * kCacheLine) std::atomic<std::uint64_t> closed_{0};
};

}  // namespace tidecast::writes
