#pragma once

#include "log/point.hpp"

namespace tidecast::election {

// Whether this incarnation has joined: whether it may vote, confirm and serve as a voter.
//
// A restarted voter cannot tell whether its disk is old, and has forgotten what it confirmed from memory.
// It counts only once a record that names its incarnation is synced by itself and acknowledged without it.
class Seat {
 public:
  Seat(NodeId node, Incarnation incarnation) : node_(node), incarnation_(incarnation) {}

  // Call after each change to the end of the log.
  void on_log_end(const log::Point& end) {
    if (node_ >= kVoters || end.roster[node_] != incarnation_) {
      named_at_.reset();
      joined_ = false;
    } else if (!named_at_ || end.position < *named_at_) {
      named_at_ = end.position;
    }
  }

  void on_durable(Position acknowledged, Position synced) {
    if (named_at_ && std::min(acknowledged, synced) >= *named_at_) joined_ = true;
  }

  bool joined() const { return joined_; }

 private:
  NodeId node_;
  Incarnation incarnation_;
  std::optional<Position> named_at_;
  bool joined_ = false;
};

}  // namespace tidecast::election
