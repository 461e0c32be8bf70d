#pragma once

#include <algorithm>
#include <array>

#include "freshness/proof.hpp"
#include "log/record.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// What the standbys have confirmed to one epoch's primary.
class Quorum {
 public:
  struct Standby {
    Incarnation incarnation;
    Position named_at;  // The end of the record that gave it the seat, if this primary wrote one.
    Position received, synced, agreed;
    freshness::Stamp stamp;  // The newest that it confirmed while it held only what is now committed.
    Instant heard;           // At all.
    Instant counted;         // In a confirmation that counts.
    Instant reached;         // With a newer stamp, which shows that broadcasts reach it.
    freshness::Stamp seen;   // That stamp, joined or not.
    bool joined = false;
    bool disagrees = false, agrees = false;
  };

  Quorum(NodeId primary, const log::Roster& roster, Instant now);

  const Standby& operator[](NodeId node) const { return standbys_[node]; }

  // From the incarnation that holds the seat. Until an all-five epoch has opened, `founding` counts unjoined
  // ones too.
  void on_confirm(Instant now, NodeId node, const Confirm& confirm, bool founding);
  // Gives a seat to a new incarnation, which has confirmed nothing.
  void reseat(Instant now, NodeId node, Incarnation incarnation, Position named_at);
  // The primary itself was stalled, so that much of the standbys' silence proves nothing.
  void excuse_silence(Instant now, Duration stall);

  // The value that at least `count` standbys have reached, or all of them if vacancies leave fewer.
  template <class Value>
  Value reached(Value Standby::* field, std::size_t count) const {
    std::array<Value, kVoters - 1> values;
    for (NodeId node = 0, found = 0; node < kVoters; node++) {
      if (node != primary_) values[found++] = standbys_[node].*field;
    }
    std::ranges::sort(values, std::greater{});
    return values[std::min(count, taken_seats_) - 1];
  }

  // The newest stamp that `count` standbys confirmed while they held no more than `committed`. Other nodes
  // may apply what three standbys have confirmed, before this primary has heard them: see VotersWord.
  freshness::Stamp vouched(Position committed, std::size_t count);

  // The most that any standby has applied to a table that agreed with the primary's.
  Position applied() const { return applied_; }

  // Whether this standby is joined and has been heard since `since`.
  bool is_active(NodeId node, Instant since) const {
    return node != primary_ && standbys_[node].joined && standbys_[node].counted >= since;
  }

 private:
  NodeId primary_;
  std::array<Standby, kVoters> standbys_;
  std::array<freshness::WaitingMarks, kVoters> stamps_;  // Each with what its standby then held.
  std::size_t taken_seats_ = kVoters - 1;                // Of standbys.
  Position applied_;
};

}  // namespace tidecast::replication
