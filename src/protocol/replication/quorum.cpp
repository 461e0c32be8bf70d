#include "replication/quorum.hpp"

#include "base/error.hpp"
#include "replication/vacancy.hpp"

namespace tidecast::replication {

Quorum::Quorum(NodeId primary, const log::Roster& roster, Instant now) : primary_(primary) {
  for (NodeId node = 0; node < kVoters; node++) reseat(now, node, roster[node], {});
  for (Standby& standby : standbys_) standby.counted = standby.reached = now;
}

void Quorum::on_confirm(Instant now, NodeId node, const Confirm& confirm, bool founding) {
  Standby& standby = standbys_[node];
  standby.heard = now;
  standby.agreed = std::max(standby.agreed, confirm.agreed);
  if (!confirm.joined && !founding) return;
  standby.counted = now;
  if (confirm.stamp > standby.seen) standby.reached = now;
  standby.seen = std::max(standby.seen, confirm.stamp);
  standby.received = std::max(standby.received, confirm.received);
  standby.synced = std::max(standby.synced, confirm.synced);
  applied_ = std::max(applied_, confirm.applied);
  if (!confirm.joined) return;
  standby.joined = true;
  stamps_[node].add({confirm.stamp, standby.received});
  standby.disagrees = confirm.disagrees;
  standby.agrees = confirm.agrees;
}

freshness::Stamp Quorum::vouched(Position committed, std::size_t count) {
  for (NodeId node = 0; node < kVoters; node++) {
    while (const auto stamp = stamps_[node].take(committed)) standbys_[node].stamp = *stamp;
  }
  return reached(&Standby::stamp, count);
}

void Quorum::reseat(Instant now, NodeId node, Incarnation incarnation, Position named_at) {
  taken_seats_ = taken_seats_ + is_vacancy(standbys_[node].incarnation) - is_vacancy(incarnation);
  require(taken_seats_ >= kMajority - 1, "at most two seats are vacant");
  stamps_[node] = {};
  standbys_[node] = {
      .incarnation = incarnation, .named_at = named_at, .heard = now, .counted = Instant::min()};
}

void Quorum::excuse_silence(Instant now, Duration stall) {
  for (Standby& standby : standbys_) {
    for (Instant* last : {&standby.heard, &standby.counted, &standby.reached})
      *last = std::min(*last + stall, now);
  }
}

}  // namespace tidecast::replication
