// A run's counts and histograms.
#pragma once

#include <deque>

#include "base/histogram.hpp"
#include "bench/lags.hpp"
#include "bench/schedule.hpp"

namespace tidecast::bench {

struct LagHistograms {
  Histogram from_send;
  Histogram from_sequence;
  Histogram from_apply;

  void record(const Sample& sample, Instant served) {
    from_send.record(served - sample.scheduled);
    if (!sample.primary) return;
    from_sequence.record(served - sample.sequenced);
    from_apply.record(served - sample.applied);
  }
};

// Counts belong to the period in which they happened; delays to the one in which the write was due.
struct Period {
  std::uint64_t acknowledged = 0;
  std::uint64_t served = 0;
  std::uint64_t refused = 0;
  Histogram ack;
  LagHistograms lags;
};

struct Tally {
  // Silences between acknowledgements are kept from this length.
  static constexpr Duration kPause = 500us;

  Period measured;
  LagHistograms slowest;
  // `measured`, split by whether an event was under way, and without its victim.
  Period calm;
  Period disturbed;
  std::deque<Period> timeline;  // From the schedule's start.
  std::vector<Window> ack_pauses;

  std::uint64_t unsent = 0;
  std::uint64_t unserved_samples = 0;
};

}  // namespace tidecast::bench
