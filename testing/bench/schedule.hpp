// When each request is due, whatever became of those before it.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::bench {

struct Window {
  Instant from;
  Instant to;
  bool holds(Instant time) const { return from <= time && time < to; }
  Duration length() const { return to - from; }
};

// Silence, steps up to the full rate (or one leap), then the full rate until end_at().
class Schedule {
 public:
  // Writes pause for `silence` at the start of each kBurst, and make up for it during the rest.
  static constexpr Duration kBurst = 500ms;
  Schedule(Instant start, bool sudden, Duration silence = {});

  Instant start() const { return steps_.front().from; }
  // The time at the full rate, which is what the figures cover. It has no end at first.
  Window measured() const { return {steps_.back().from, end_.load(std::memory_order_relaxed)}; }
  // Any thread. Pass a time that no thread has reached.
  void end_at(Instant end) { end_.store(end, std::memory_order_relaxed); }

  // For a stream whose full rate is `rate` a second, with requests counted from 1.
  std::uint64_t due_by(Instant time, double rate) const;
  Instant time_of(std::uint64_t request, double rate) const;
  // The same for the writes, which come in bursts.
  std::uint64_t writes_due_by(Instant time, double rate) const;
  Instant time_of_write(std::uint64_t write, double rate) const;

 private:
  struct Step {
    Instant from;
    double share;   // Of the full rate.
    double before;  // The load of the earlier steps, in seconds at the full rate.
  };

  std::vector<Step> steps_;
  Duration silence_;
  double pace_;  // During a burst, as a multiple of the mean rate.
  std::atomic<Instant> end_{Instant::max()};
};

// Deals the requests of one schedule to several threads, so that one with time to spare takes more.
class alignas(kCacheLine) Dealer {
 public:
  // Requests that were due together, counted from 0.
  struct Hand {
    std::uint64_t next = 0, end = 0;
    std::uint64_t size() const { return end - next; }
  };

  Dealer(const Schedule& schedule, double rate);

  // Any thread. Empty unless a whole hand is due.
  Hand take(Instant now);

 private:
  const Schedule& schedule_;
  const double rate_;
  const std::uint64_t hand_size_;
  std::atomic<std::uint64_t> dealt_{0};
};

}  // namespace tidecast::bench
