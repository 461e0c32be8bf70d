#include "health/handicaps.hpp"

#include <utility>

namespace tidecast::health {

void Handicaps::on_beacon(Instant now, NodeId voter, const Access& access) {
  voters_[voter].access = access;
  voters_[voter].heard = now;
  (access.lacks_other_site != 0 ? voters_[voter].lacked_site : voters_[voter].had_site) = now;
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
    voters_[node].is_reached = callers >= kCallers;
    callers += access.reaches >> node & 1;  // Its own bit says that clients or an operator have reached it.
    callers += access.has_clients;
    voters_[node].handicap = {access.has_bad_certificate != 0, std::max(kCallers - callers, 0),
                              wrong_dates_[node], access.lacks_other_site != 0};
  }
  // The clients may have been left with one voter, which gave way while they were idle.
  bool is_one_called_back = false, is_rest_called = false;
  for (NodeId node = 0; node < kVoters; node++) {
    const Voter& voter = voters_[node];
    if (!is_heard(voter) || !voter.access.has_clients) continue;
    is_rest_called |= voter.is_reached;
    is_one_called_back |= (voter.access.reaches >> node & 1) != 0;
  }
  for (Voter& voter : voters_) {
    if (voter.is_reached && is_one_called_back && !is_rest_called) voter.handicap.lacking_callers = kCallers;
  }
  bool is_outdone = false;
  for (Voter& voter : voters_) {
    const std::strong_ordering order = is_heard(voter) ? rank(now, voter) : std::strong_ordering::equal;
    if (std::exchange(voter.order, order) != order) voter.since = now;
    is_outdone |= is_heard(voter) && voter.is_reached && !voters_[own_].is_reached;
  }
  unreached_since_ = is_outdone ? std::optional(unreached_since_.value_or(now)) : std::nullopt;
}

// Over a bad link between the sites, each voter's connections come and go by chance. So a voter is better in
// that part only if this one's have long been down, and its own have been up for longer still.
std::strong_ordering Handicaps::rank(Instant now, const Voter& voter) const {
  const Voter& own = voters_[own_];
  const bool may_be_luck = own.had_site > now - 2 * lasting_ || voter.lacked_site > now - 4 * lasting_;
  Handicap handicap = voter.handicap;
  handicap.lacks_other_site |= own.handicap.lacks_other_site && may_be_luck;
  return handicap <=> own.handicap;
}

}  // namespace tidecast::health
