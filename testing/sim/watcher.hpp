#pragma once

#include "replication/peer.hpp"
#include "sim/oracle.hpp"

namespace tidecast::sim {

// What a fault puts into one table alone.
constexpr std::string_view kStrayKey = "stray";

// Follows one process from outside: tells the oracle what it holds, and the world what it goes through.
class Watcher {
 public:
  Watcher(World& world, Oracle& oracle, NodeId node, const table::Table& table);

  // What the table holds, while it is whole.
  const Version& version() const { return *version_; }
  // Appliers show readers a version before the node's thread learns of it.
  const Version& shown() const { return table_.publisher().has_allowed_more() ? *shown_ : *version_; }

  void on_loaded(const log::Point& point);
  // The same table has come there by records that on_applied() has not seen.
  void on_caught_up(const log::Point& point);
  void on_applied(Bytes records);
  // Its table has all that was applied by then, whatever any clock has done.
  void check_current_at(Instant time) const { oracle_.check_current_at(node_, *version_, time); }
  void check_proof(Instant proven) const { oracle_.check_proof(node_, *version_, proven); }
  // Until the next load, an entry may fail its check.
  void on_bit_flipped() { may_be_damaged_ = true; }
  void on_sent(frame::Kind kind, Bytes head);
  // Hands the message over, and checks that one of an old epoch changes nothing.
  void deliver(replication::Peer& peer, Instant now, const frame::Message& message);
  // `deadline` is the table's, in true time. `is_misled` says that a clock fault excuses a late one.
  void after_turn(const replication::Peer& peer, Instant deadline, bool is_misled);

  // In place of after_turn(), for a node whose folder is of another history.
  static void check_stranger(NodeId node, const replication::Peer& peer, Instant now);

 private:
  void follow_confirmed(const replication::Log& log);
  void follow_role(const replication::Peer& peer);
  void follow_appliers(const replication::Log& log);
  void check_contents();

  World& world_;
  Oracle& oracle_;
  NodeId node_;
  const table::Table& table_;

  Version* version_;
  const Version* shown_ = nullptr;
  const Version* checked_ = nullptr;
  const Version* confirmed_ = nullptr;  // On a voter, after the last turn or welcome.
  Epoch epoch_, welcomed_, led_, sounded_, requested_votes_, handed_over_;
  log::Roster roster_{};
  bool is_primary_ = false, is_joined_ = false, has_capacity_ = false;
  bool may_be_damaged_ = false;
  std::uint64_t hash_mismatches_ = 0;
};

}  // namespace tidecast::sim
