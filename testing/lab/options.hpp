// What a lab is made of.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/doorbell.hpp"
#include "link/link.hpp"

namespace tidecast::lab {

enum class Fabric { parallel_switch, bridge };

constexpr std::string_view name(Idle idle) {
  return idle == Idle::spin ? "spin" : idle == Idle::yield ? "yield" : "sleep";
}
constexpr std::string_view name(link::Type link) { return link == link::Type::xdp ? "xdp" : "packet"; }

// How the machine's cores are divided. What is left empty is chosen by their number.
struct CoreOptions {
  std::vector<int> cores;  // Empty: those that the caller may use and no other lab polls on.
  std::optional<Idle> idle;
  std::optional<std::size_t> spare;           // For load generators.
  std::optional<std::size_t> client_threads;  // The primary's, a core each.
  std::optional<std::size_t> log_cores;
  std::optional<std::size_t> sequencer_cores;
  std::optional<std::size_t> voter_workers;    // Switch threads, a core each, that feed only the voters.
  std::optional<std::size_t> replica_workers;  // The same for plain replicas. 0: on the replicas' cores.
  std::optional<std::size_t>
      applier_cores;  // For each voter but node 0, which is primary until something fails.
  // Standbys keep a core each, however crowded the replicas are. A fail-over then takes the short timer, and
  // leaves a primary with its own core. It is off because it takes three cores from the plain replicas. See
  // journal/whole-load.md.
  bool for_fail_over = false;
  int nice = -20;  // Of a polling lab's session, against other programs on its cores.
};

struct NetworkOptions {
  link::Type link = link::Type::packet;
  Fabric fabric = Fabric::parallel_switch;
  std::size_t networks = 1;         // With two, each has its own switch, and its own router for catch-up.
  std::optional<std::size_t> mtu;   // Empty: the largest that the link type and the trunks carry.
  std::vector<std::string> trunks;  // The caller's interfaces that lead to other labs' switches.
};

// The link to another lab, which stands for a distant site.
struct FarOptions {
  std::filesystem::path partner;  // Its folder. Empty: there is none.
  Duration round_trip = 20ms;
  std::uint64_t tcp_buffer = 32 << 20;  // The ceiling of tcp_wmem and tcp_rmem.
};

struct Options {
  std::filesystem::path dir;
  std::vector<NodeId> nodes;  // Those that run here, in order.
  NetworkOptions network;
  CoreOptions cores;
  std::optional<std::uint64_t> memory;        // Each table's capacity. Empty: by the machine's size.
  std::vector<std::string> settings;          // "key=value" or "NUMBERS:key=value".
  std::filesystem::path key_file;             // Empty: the lab makes one.
  std::filesystem::path data;                 // Holds the nodes' data folders. Empty: `dir`.
  std::filesystem::path tables;               // Empty: the lab's own tmpfs.
  std::optional<std::uint64_t> memory_disks;  // In place of `data`: the size of each voter's disk in memory.
  bool power_cuts = false;                    // Those disks have journals, and so can lose power.
  bool join = false;                          // New voters start empty, to join a cluster that exists.
  bool clocks = false;                        // Each node has a clock that can be made to misbehave.
  // The kernel splits a core equally between sessions, however their threads yield. So readers on the
  // replicas' cores need this: it gives three times the writes there. It is off because the caller's other
  // programs get the lab's priority too. See journal/where-writes-stop.md.
  bool shares_session = false;
  std::string client_host = "127.0.0.1";
  std::optional<std::uint16_t> first_port;  // Of the first node's clients. Empty: free ports.
  std::string catchup_host;                 // With trunks: this machine's address.
  std::uint16_t first_catchup_port = 7500;
  FarOptions far;
  std::filesystem::path seed;     // A backup, of which a new cluster is to be the warm copy.
  std::vector<NodeId> stand_ins;  // These nodes apply nothing. See testing/stand_in.

  bool is_stand_in(NodeId node) const { return std::ranges::count(stand_ins, node) > 0; }
  // Among stand-ins, a real voter is there to be measured, and so keeps the machine's disk.
  bool has_memory_disk(NodeId node) const {
    return memory_disks && node < kVoters && (stand_ins.empty() || is_stand_in(node));
  }
};

}  // namespace tidecast::lab
