// The network faults that can be asked for.
#pragma once

#include <bitset>
#include <optional>
#include <variant>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::fault {

using NodeSet = std::bitset<kMaxNodes>;
inline NodeSet everyone() { return ~NodeSet(); }
inline NodeSet voters() { return (1U << kVoters) - 1; }

// Random faults on the frames that go from `from` to `to`. Rules add up: for each kind of fault, the last
// matching rule that sets it decides.
struct Rule {
  NodeSet from = everyone();
  NodeSet to = everyone();
  std::optional<double> drop;
  std::optional<double> duplicate;
  std::optional<double> reorder;  // Holds a frame for a random time, up to `reorder_by`, so others pass it.
  std::optional<double> corrupt;  // Flips one bit behind the Ethernet header.
  std::optional<Duration> delay;
  std::optional<std::size_t> mtu;  // Loses every larger frame, as a switch that carries less does.
  Duration reorder_by = 200us;
  std::optional<std::uint64_t> seed;  // Restarts the random draws.
};

// Drops every broadcast frame to `to`, from the next data frame until `frames` data frames are gone. If it
// deafens most voters, the primary may hold its writes for them or step down, and no more data can come. So
// it also ends when that node sends only heartbeats, or asks for votes.
struct Burst {
  // In a row. That is 20 ms with the default timers, which no pause between the writes of a load reaches.
  static constexpr int kMostIdleHeartbeats = 200;

  NodeSet to = everyone();
  std::uint64_t frames = 0;
};

// Drops everything that `nodes` send to the rest and, unless it is one-way, everything that they are sent.
struct Partition {
  NodeSet nodes;
  bool one_way = false;
};

// Ends every fault.
struct Heal {};

using Change = std::variant<Rule, Burst, Partition, Heal>;

}  // namespace tidecast::fault
