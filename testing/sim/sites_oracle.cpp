#include "sim/sites_oracle.hpp"

namespace tidecast::sim {

void SitesOracle::on_site_record(const log::Site& before, const log::Site& after) {
  using enum log::Bond;
  const bool has_moved = after.moves > before.moves;
  has_promoted_ |= has_moved && after.bond == alone;
  switch (after.bond) {
    case alone: return world_.count(has_moved ? Event::site_promoted : Event::site_alone);
    case paired: return world_.count(after.strict ? Event::site_paired_strictly : Event::site_paired);
    case held: return world_.count(has_moved ? Event::site_switched : Event::site_held);
    case yielded: return world_.count(Event::site_yielded);
  }
}

void SitesOracle::after_turn(Cluster& cluster, Process& process) {
  replication::Peer& peer = process.peer();
  const log::Site& applied = peer.log().applied().site;
  const Instant deadline = process.table().publisher().deadline();
  if (std::exchange(deadlines_[&process], deadline) < deadline && process.is_serving()) {
    const site::Role role = site::role_of(applied, peer.cluster());
    if (role == site::Role::yielded || (role == site::Role::warm && peer.cluster()))
      violate(kOneSite, "{}node {} serves reads while {}", cluster.label, process.node, name(role));
    on_served(cluster, applied.moves,
              process.clock().true_time(deadline) - cluster.scenario.timers.staleness);
    const auto confirmed = confirmed_by_.find(peer.cluster());
    if (confirmed != confirmed_by_.end() && !cluster.oracle.has(*confirmed->second))
      violate(kConfirmed, "{}serves without write {}", cluster.label, confirmed->second->sequence.value);
  }
  const site::Liaison* liaison = peer.site();
  if (!liaison) return;
  // A switch may have followed in the same turn.
  const log::Site& last = peer.log().end().site;
  on_confirmed(cluster, liaison->confirmed(), liaison->role() == site::Role::warm ? last.live : last.partner);
  const Sequence ahead = liaison->status({}).copy_ahead_to;
  if (ahead != Sequence{} && last.is_bound() && !cluster.has_three_old_folders)
    violate(kOneHistory, "{}takes its partner to be ahead, at write {}", cluster.label, ahead.value);
  if (liaison->status({}).differs && world_.coverage[index_of(Event::bit_flip)] == 0)
    violate(kOneHistory, "{}finds that the two state hashes differ", cluster.label);
}

void SitesOracle::on_confirmed(Cluster& cluster, Sequence confirmed, ClusterId partner) {
  if (confirmed <= confirmed_to_[&cluster]) return;
  const Version* write = &cluster.oracle.newest();
  confirmed_to_[&cluster] = confirmed;
  while (write && (write->sequence > confirmed || !write->original)) write = write->parent;
  if (write) confirmed_by_[partner] = write;
  world_.count(Event::site_confirmed);
}

void SitesOracle::on_served(const Cluster& cluster, std::uint64_t moves, Instant time) {
  opened_.try_emplace(moves, world_.now());
  const auto later = opened_.upper_bound(moves);
  if (later != opened_.end() && later->second < time && !is_misstated_) {
    violate(kOneSite, "{}served after {} moves, {} us later than a site with {}", cluster.label, moves,
            (time - later->second) / 1us, later->first);
  }
}

void SitesOracle::on_lost(const Version& write) const {
  if (!has_promoted_) violate(kMoves, "write {} was lost without a promotion", write.sequence.value);
}

void SitesOracle::compare(const Cluster& one, const Cluster& other) {
  for (const Version* own = &one.oracle.newest(); own; own = own->parent) {
    const Version* theirs = other.oracle.named(own->sequence);
    if (own->original && theirs && theirs->original != own->original)
      violate(kOneHistory, "{}and {}have two writes {}", one.label, other.label, own->sequence.value);
  }
}

}  // namespace tidecast::sim
