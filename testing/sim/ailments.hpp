#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Faults that leave a machine half working: its heartbeats arrive, but writes or reads suffer.
inline constexpr std::array kAilments{
    Event::slow_disk,        Event::narrow_path,    Event::lossy_sender, Event::unheard_by_replicas,
    Event::deaf_to_replicas, Event::lossy_receiver, Event::short_of_cpu};

struct Affliction {
  bool starves_node = false;  // So much that it may fall behind under any primary.
};

// Empty if it does not apply to this process.
std::optional<Affliction> afflict(Cluster& cluster, Event ailment, Process& process, Duration length);

// That voter's votes and heartbeats arrive, but no frame that could hold an opening record. So it can win
// elections, and open no epoch.
fault::Rule stifling(NodeId voter);

}  // namespace tidecast::sim
