#include "health/judge.hpp"

#include "health/constants.hpp"

namespace tidecast::health {
namespace {

constexpr double kLate = 1 / kLateBeacons;
constexpr double kOnTime = -kLate * kToleratedLateness / (1 - kToleratedLateness);

template <class Test>
bool is_majority(std::span<const Standby> standbys, Test test) {
  return static_cast<std::size_t>(std::ranges::count_if(standbys, test)) >= kMajority;
}

}  // namespace

std::optional<Verdict> Judge::weigh(Instant now, const LagTimer& syncs, std::span<const Standby> standbys,
                                    std::size_t plain_replicas) {
  weigh_disk(now, syncs, standbys);
  weigh_clock(standbys);
  std::optional<Verdict> verdict;
  Position most_received;  // Voters refuse a candidate whose log is shorter than theirs.
  for (const Standby& standby : standbys) {
    const char* reason = advantage(standby, syncs.lag(now), plain_replicas);
    if (!reason || (verdict && standby.received <= most_received)) continue;
    verdict = {standby.node, reason};
    most_received = standby.received;
  }
  return verdict;
}

// The standbys' times are up to a beacon old.
bool Judge::is_slower(Duration one, Duration other) const { return one > kMargin * other + beacon_; }

void Judge::weigh_disk(Instant now, const LagTimer& syncs, std::span<const Standby> standbys) {
  // A write needs three disks, so another primary helps only if three others are faster.
  const auto holds_up_writes = [&](Duration own) {
    return is_majority(standbys,
                       [&](const Standby& each) { return is_slower(own, Duration(each.beacon.sync_ns)); });
  };
  if (holds_up_writes(syncs.waited(now))) {
    slow_disk_.add(kLate);
  } else if (!holds_up_writes(syncs.last())) {
    slow_disk_.add(kOnTime);
  }
}

void Judge::weigh_clock(std::span<const Standby> standbys) {
  const bool is_outvoted =
      is_majority(standbys, [](const Standby& each) { return each.beacon.doubts_clock; });
  bad_clock_.add(is_outvoted ? kLate : -kLate);
}

const char* Judge::advantage(const Standby& standby, Duration own_sync, std::size_t plain_replicas) const {
  const std::size_t backers = standby.beacon.backers;
  const Duration sync(standby.beacon.sync_ns);
  // One that is worse in another way would only hand back.
  if (!standby.beacon.can_lead || standby.opponents > backers || is_slower(sync, own_sync)) return nullptr;
  if (backers > standby.opponents + plain_replicas / 2) return "its frames arrive better than this node's";
  if (slow_disk_.is_enough() && is_slower(own_sync, sync)) return "this node's disk is slow";
  if (bad_clock_.is_enough()) return "this node's clock disagrees with most voters'";
  return nullptr;
}

}  // namespace tidecast::health
