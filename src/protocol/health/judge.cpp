#include "health/judge.hpp"

#include <bit>
#include <tuple>

#include "health/constants.hpp"

namespace tidecast::health {
namespace {

constexpr double kLate = 1 / kLateBeacons;
constexpr double kOnTime = -kLate * kToleratedLateness / (1 - kToleratedLateness);

template <class Test>
bool is_majority(std::span<const Standby> standbys, Test test) {
  return static_cast<std::size_t>(std::ranges::count_if(standbys, test)) >= kMajority;
}

double missed_share(const Standby& standby) { return standby.beacon.missed_permille / 1000.0; }
bool misses_more(double one, double other) { return one > kMargin * other + kToleratedMisses; }

bool is_heard_better(const Standby& standby, const Self& self) {
  return standby.beacon.backers > standby.opponents + self.plain_replicas / 2;
}

// No traffic of its own keeps it from hearing them.
bool is_cut_off(const Standby& standby, const Self& self) {
  return standby.beacon.backers > self.plain_replicas + kVoters - 2;
}

}  // namespace

std::optional<Verdict> Judge::weigh(Instant now, const Self& self, std::span<const Standby> standbys) {
  weigh_progress(self, standbys);
  weigh_disk(now, self, standbys);
  weigh_clock(standbys);
  std::optional<Verdict> verdict;
  const Standby* best = nullptr;
  for (const Standby& standby : standbys) {
    const Symptoms symptoms = advantage(now, self, standby);
    if (symptoms.none()) continue;
    // Voters refuse a candidate whose log is shorter than theirs.
    if (best && std::tie(best->handicap, standby.received) <= std::tie(standby.handicap, best->received))
      continue;
    verdict = {standby.node, symptoms, is_cut_off(standby, self) || bad_clock_.is_enough()};
    best = &standby;
  }
  return verdict;
}

// The standbys' times are up to a beacon old.
bool Judge::is_slower(Duration one, Duration other) const { return one > kMargin * other + beacon_; }

void Judge::weigh_progress(const Self& self, std::span<const Standby> standbys) {
  const auto commits_better = [&](const Standby& each) {
    return misses_more(self.missed_share, missed_share(each));
  };
  const auto is_backed = [&](const Standby& each) { return is_heard_better(each, self); };
  const auto weight = [](bool is_bad) { return (is_bad ? 1.0 : -1.0) / kLastingBeacons; };
  missed_commits_.add(weight(is_majority(standbys, commits_better)));
  lost_frames_.add(weight(std::ranges::any_of(standbys, is_backed)));
}

void Judge::weigh_disk(Instant now, const Self& self, std::span<const Standby> standbys) {
  // A write needs three disks, so another primary helps only if three others are faster.
  const auto holds_up_writes = [&](Duration own) {
    return is_majority(standbys, [&](const Standby& each) {
      // A checkpoint slows any voter's disk in its turn, so like is compared with like.
      const Duration known(each.beacon.checkpoint_sync_ns);
      const Duration beside_checkpoint = known > Duration{} ? known : kUntriedCheckpointBeacons * beacon_;
      if (self.is_checkpointing && !is_slower(own, beside_checkpoint)) return false;
      return each.received && is_slower(own, Duration(each.beacon.sync_ns));
    });
  };
  if (holds_up_writes(self.syncs.waited(now))) {
    slow_disk_.add(kLate);
  } else if (!holds_up_writes(self.syncs.last())) {
    slow_disk_.add(kOnTime);
  }
}

void Judge::weigh_clock(std::span<const Standby> standbys) {
  is_outvoted_ =
      is_majority(standbys, [](const Standby& each) { return each.received && each.beacon.doubts_clock; });
  bad_clock_.add(is_outvoted_ ? kLate : -kLate);
}

Symptoms Judge::advantage(Instant now, const Self& self, const Standby& standby) const {
  const std::size_t backers = standby.beacon.backers;
  const Duration sync(standby.beacon.sync_ns), own_sync = self.syncs.lag(now);
  const bool has_worse_clock = standby.beacon.doubts_clock && !is_outvoted_ && !bad_clock_.is_enough();
  // One that is worse in another way would only hand back.
  if (!standby.received || !standby.beacon.can_lead || standby.opponents > backers || has_worse_clock ||
      standby.handicap > self.handicap || is_slower(sync, own_sync) ||
      misses_more(missed_share(standby), self.missed_share)) {
    return {};
  }
  Symptoms found;
  found[kAccess] = standby.has_lasting_edge;
  found[kLink] = is_heard_better(standby, self) && (lost_frames_.is_enough() || is_cut_off(standby, self));
  found[kCommits] = missed_commits_.is_enough() && misses_more(self.missed_share, missed_share(standby));
  found[kDisk] = slow_disk_.is_enough() && is_slower(own_sync, sync);
  found[kClock] = bad_clock_.is_enough() && standby.beacon.doubts_clock;
  return found;
}

const char* Verdict::reason() const {
  constexpr std::array<const char*, kSymptoms> kReasons{
      "clients or the other site can use it better than this node",
      "its link to the other nodes is better than this node's",
      "this node's commits are late: it is short of CPU, or its link is slow or lossy",
      "this node's disk is slow", "this node's clock disagrees with most voters'"};
  return kReasons.at(std::countr_zero(symptoms.to_ulong()));
}

}  // namespace tidecast::health
