#pragma once

#include <tidecast/reader.hpp>

#include "base/histogram.hpp"
#include "bench/evidence.hpp"
#include "bench/findings.hpp"
#include "bench/schedule.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Asks tables what they would serve, round and round, as any reader could. The sampled writes are those whose
// number is a multiple of `stride`.
class Observer {
 public:
  struct Outage {
    std::size_t node;
    Window window;       // From the last read served before it, to the first after it.
    std::string reason;  // Of the last refusal.
  };

  Observer(const Target& target, std::span<const std::size_t> nodes, std::uint64_t stride,
           const Schedule& schedule, Channel<Sighting>& sightings, Findings& findings);

  void sweep();
  // While all its tables refuse, sleeps for a hundredth of that outage, up to a millisecond.
  void doze() const;
  // Ends the outages that are still open, and tells the auditor when each table last served.
  void finish();

  const Histogram& sweep_times() const { return sweep_times_; }
  const std::vector<Outage>& outages() const { return outages_; }

 private:
  struct Watch {
    std::size_t node;
    Reader reader;
    Sequence shown;
    Sequence next_sample;
    Instant last_served;  // No later than the start of that read.
    std::string refusal;  // Empty while it serves.
  };

  void poll(Watch& watch);

  std::vector<Watch> watches_;
  std::optional<Watch> primary_;  // Polled more often, since doubt about it adds to every replica's lag.
  std::uint64_t stride_;
  const Schedule& schedule_;
  Channel<Sighting>& sightings_;
  Findings& findings_;
  Instant now_ = Clock::now();  // The latest reading of the clock.
  Instant swept_ = now_;
  Histogram sweep_times_;
  std::vector<Outage> outages_;
};

}  // namespace tidecast::bench
