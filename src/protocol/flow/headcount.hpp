#pragma once

#include <bitset>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::flow {

// Whether enough different nodes have done something lately: within one `span`, and less than another ago.
class Headcount {
 public:
  Headcount(std::size_t enough, Duration span) : enough_(enough), span_(span) {}

  void add(Instant now, NodeId node) {
    if (now >= counts_until_) {
      nodes_.reset();
      counts_until_ = now + span_;
    }
    if (nodes_.set(node).count() >= enough_) reached_until_ = now + span_;
  }
  bool is_reached(Instant now) const { return now < reached_until_; }

 private:
  std::size_t enough_;
  Duration span_;
  std::bitset<kMaxNodes> nodes_;
  Instant counts_until_{}, reached_until_{};
};

}  // namespace tidecast::flow
