#include "health/handicaps.hpp"

#include <utility>

namespace tidecast::health {

void Handicaps::on_beacon(Instant now, NodeId voter, const Access& access) {
  voters_[voter].access = access;
  voters_[voter].heard = now;
  if (voter == own_) judge(now);
}

void Handicaps::judge(Instant now) {
  // No more, since the voters cannot tell which side of a split network has the clients.
  constexpr int kCallers = 1;
  const auto is_heard = [&](const Voter& voter) { return voter.heard >= now - life_; };
  for (NodeId node = 0; node < kVoters; node++) {
    int callers = 0;
    for (NodeId other = 0; other < kVoters; other++)
      callers +=
          other != node && is_heard(voters_[other]) && (voters_[other].access.reaches >> node & 1) != 0;
    const Access& access = voters_[node].access;
    voters_[node].handicap = {access.has_bad_certificate != 0, std::max(kCallers - callers, 0),
                              access.lacks_other_site != 0};
  }
  const Handicap own = of(own_);
  bool is_outdone = false;
  for (Voter& voter : voters_) {
    const std::strong_ordering order = is_heard(voter) ? voter.handicap <=> own : std::strong_ordering::equal;
    if (std::exchange(voter.order, order) != order) voter.since = now;
    is_outdone |= is_heard(voter) && voter.handicap.lacking_callers < own.lacking_callers;
  }
  unreached_since_ = is_outdone ? std::optional(unreached_since_.value_or(now)) : std::nullopt;
}

}  // namespace tidecast::health
