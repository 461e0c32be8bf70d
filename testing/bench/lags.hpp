// Joins what the observers saw with when each sampled write was due, numbered and applied.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "bench/evidence.hpp"
#include "bench/findings.hpp"
#include "trace/trace.hpp"

namespace tidecast::bench {

// A write whose lag is taken at every replica. Doubt about its times always counts against the cluster.
struct Sample {
  Sequence sequence;
  Instant scheduled;
  std::optional<std::size_t> primary;  // Empty if its table is not here. Then the next two mean nothing.
  Instant sequenced;
  Instant applied;
};

class Lags {
 public:
  struct Sinks {
    std::function<void(const Sample&, std::size_t node, Instant served)> each_replica;
    std::function<void(const Sample&, Instant served)> last_replica;
  };

  // `watched` are the nodes that sightings come from.
  Lags(std::span<const std::size_t> watched, Duration staleness, Findings& findings, Sinks sinks);

  // In rising order, each after the notes that cover it.
  void add_sample(Sequence sequence, Instant scheduled);
  void add_note(std::size_t node, const trace::Note& note) { nodes_[node].notes.push_back(note); }
  void add_sighting(const Sighting& sighting) { nodes_[sighting.node].sightings.push_back(sighting); }

  // Reports the lags that are now known.
  void advance();
  // Reports the rest as if they were served at `end`. Returns how many were never seen served.
  std::uint64_t finish(Instant end);

 private:
  struct Pending : Sample {
    Instant primary_seen = Instant::max();
    Instant last_served = Instant::min();
  };
  struct Node {
    std::deque<trace::Note> notes;
    std::deque<Sighting> sightings;
    std::size_t reported = 0;  // Of samples_.

    // The first sighting of this write. Forgets those before it.
    const Sighting* first_with(Sequence sequence);
  };

  void find_apply_times();
  void report(std::size_t node);

  std::vector<std::size_t> watched_;
  Duration staleness_;
  Findings& findings_;
  Sinks sinks_;
  std::vector<Node> nodes_;
  std::deque<Pending> samples_;
  std::size_t applied_ = 0;  // Of samples_, those whose apply time is known.
  std::uint64_t unserved_ = 0;
};

}  // namespace tidecast::bench
