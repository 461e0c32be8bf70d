#pragma once

#include <thread>

#include "config/config.hpp"
#include "feed/source.hpp"
#include "replication/peer.hpp"

namespace tidecast::node {

// Tells the change feed how much of the log it may give, and of which book. The node's thread only.
class Herald {
 public:
  Herald(feed::Source& source, const config::Config& config) : source_(source), config_(config) {}

  void on_turn(const replication::Peer& peer);

 private:
  void note_in_folder();
  void tell_ancestors(const replication::Peer& peer);

  feed::Source& source_;
  const config::Config& config_;
  ClusterId book_;
  std::shared_ptr<const std::set<Sequence>> left_out_;  // What the source was last told.
  std::jthread noting_;
};

}  // namespace tidecast::node
