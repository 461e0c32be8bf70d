#pragma once

#include "node/machine.hpp"
#include "node/meters.hpp"
#include "resp/backend.hpp"

namespace tidecast::node {

// What only the node's thread may read, copied for the threads that report it.
struct Vitals {
  // On the node's thread, so it does little but copy.
  void take(Instant now, replication::Peer& peer, const Machine& machine, const Meters& meters);
  // For old ones: what has come of a thread that has been stuck since.
  void age(Instant now, Instant table_deadline);

  // For INFO and NODES.
  resp::Fields info(NodeId own) const;
  std::vector<resp::Fields> nodes(NodeId own, Instant now) const;

  Instant taken;
  replication::Report report;
  std::optional<NodeId> primary;
  Address primary_clients;
  ClusterId cluster;
  Tenure tenure = 0;
  ClusterId book;
  std::uint64_t era = 0, followed_era = 0;  // Of its table, and of the last primary that it trusted.
  log::Site site;
  std::optional<table::Condition> closed;
  std::optional<site::Status> sites;  // On a primary.
  std::vector<std::string> membership;
  Format format = 0;
  std::uint64_t capacity = 0, ceiling = 0;
  replication::Counters counters;
  frame::Rejections rejections;
  link::Sending sending;
  std::array<Instant, 2> last_ignored{};  // As the machine has it.
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t unacknowledged_bytes = 0;
  Sequence newest_logged;
  std::uint64_t once_names = 0;
  std::uint64_t once_bytes = 0;
  bool is_importing = false;
  std::optional<resp::Backend::StateHash> state_hash;
  std::vector<replication::Directory::Entry> directory;
  Twins::Found twins;
  VoterAddresses voters;
  std::array<Address, kVoters> client_ports;  // Of the other voters.
  bool is_unreached = false;                  // At its own.
  bool voters_lack_acknowledged = false;
  bool is_witness_forgotten = false;
  bool is_table_held = false;  // By a thread that has stalled.
  std::optional<disk::Disk::Statistics> disk;
  resp::Series series;
  std::uint64_t refusal_episodes = 0;
};

void add(resp::Fields& fields, const resp::Fields& more);

}  // namespace tidecast::node
