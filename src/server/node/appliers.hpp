#pragma once

#include "base/team.hpp"
#include "config/config.hpp"
#include "node/borrowing.hpp"
#include "replication/peer.hpp"

namespace tidecast::node {

// A node's applier threads. Those on `applier_cores` always have the work. A node without any has threads
// that borrow spare cores while it needs them. For the node's thread.
class Appliers {
 public:
  // How many threads that is. The caller must still be allowed on all the process's cores.
  static std::size_t count(const config::Config& config);

  Appliers(const config::Config& config, replication::Peer& peer, Doorbell& bell);
  ~Appliers() { peer_.appliers().on_slow_to_leave = nullptr; }

  // After each poll of the peer.
  void on_turn(Instant now, bool serves, const Duty& node);
  // They will not ring when they are done.
  bool must_be_polled() const { return borrowing_ && borrowing_->called() > 0 && peer_.appliers().is_busy(); }
  const Team& team() const { return team_; }

 private:
  bool work(std::size_t applier);
  void lend_own_core(std::size_t applier);

  replication::Peer& peer_;
  const std::vector<int> spare_cores_;  // Empty unless they borrow.
  std::optional<Borrowing> borrowing_;
  std::array<Duration, table::Shares::kMost> ran_{};  // In all, at the last look.
  std::bitset<table::Shares::kMost> is_guest_;        // On this thread's core.
  Team team_;
};

}  // namespace tidecast::node
