#include "election/elector.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::election {

Elector::Elector(NodeId node, Incarnation incarnation, const log::Promise& promise, Duration timeout,
                 std::uint64_t seed, Instant now)
    : node_(node),
      incarnation_(incarnation),
      promise_(promise),
      timeout_(timeout),
      random_(seed),
      spread_(random_.below(timeout.count() / 2)) {
  postpone(now);
}

void Elector::observe(Epoch epoch) {
  if (epoch <= promise_.epoch) return;
  promise_.epoch = epoch;
  promise_.voted_for = {};
  withdraw();
}

void Elector::on_primary(Instant now, NodeId primary, Duration silence) {
  // Each epoch draws its order, so that no series of failing primaries repeats for ever. A quarter is time
  // enough for the one before to be heard standing.
  const int place = (node_ + kVoters - primary) % kVoters;
  const int earlier = (place + static_cast<int>(Random(epoch().value).below(kVoters - 1))) % (kVoters - 1);
  behind_first_ = earlier * silence / 4;
  turn_ = primary == node_ ? std::nullopt : std::optional(silence + behind_first_);
  withdraw();
  failures_ = 0;
  postpone(now);
}

void Elector::withdraw() {
  campaign_.reset();
  overdue_.reset();
}

Duration Elector::wait() const { return turn_.value_or((timeout_ + spread_) * std::clamp(failures_, 1, 32)); }

void Elector::postpone(Instant now) { due_ = now + wait(); }

std::optional<VoteRequest> Elector::poll(Instant now, const Standing& self) {
  if (!self.can_lead) {
    withdraw();
    if (now >= due_) postpone(now);
    return std::nullopt;
  }
  // An election could not end before then, and a primary that only stalled may be back by then.
  if ((self.is_syncing || self.has_backlog) && !campaign_) {
    due_ = std::max(due_, now + behind_first_);
    return std::nullopt;
  }
  if (campaign_ && campaign_->vote_request.trial && tally(self)) return stand_now(now, self);
  if (is_candidate() && campaign_->may_skip(self) && !tally(self)) return ask_again(now, self);
  if (now >= due_) {
    if (is_candidate() && campaign_->joined.count() < kMajority) overdue_ = campaign_;
    return start(now, true, self);
  }
  if (!campaign_ || now < campaign_->repeat_at) return std::nullopt;
  campaign_->repeat_at = now + timeout_ / 8;
  return campaign_->vote_request;
}

VoteRequest Elector::stand_now(Instant now, const Standing& self) {
  observe(epoch().next());
  promise_.voted_for = incarnation_;
  failures_++;
  return start(now, false, self);
}

VoteRequest Elector::start(Instant now, bool trial, const Standing& self) {
  turn_.reset();
  spread_ = Duration(random_.below(timeout_.count() / 2));
  postpone(now);
  const VoteRequest vote_request{trial ? epoch().next() : epoch(), self.log.epoch, self.log.position,
                                 ++rounds_, trial};
  campaign_ = Campaign{vote_request, now + timeout_ / 8};
  campaign_->count(node_, incarnation_, vote_for(incarnation_, vote_request, true, self), self);
  return vote_request;
}

// Five votes prove nothing if they came one by one: a voter may since have lost its disk, joined the old
// epoch again and confirmed more. But incarnations that grant two rounds all held their promises between the
// two, at one instant, when at most two disks were bad.
VoteRequest Elector::ask_again(Instant now, const Standing& self) {
  const log::Roster five = campaign_->incarnations;
  const VoteRequest vote_request = start(now, false, self);
  campaign_->earlier = five;
  return vote_request;
}

Vote Elector::on_vote_request(Instant now, Incarnation candidate, const VoteRequest& vote_request,
                              const Standing& self) {
  const bool is_complete = vote_request.covers(self.log);
  bool granted = false;
  if (vote_request.trial) {
    granted = is_complete && vote_request.epoch > epoch() && !self.hears_primary && !self.is_syncing;
  } else {
    observe(vote_request.epoch);
    // Even a candidate that this voter refuses may win, once its votes are synced.
    if (vote_request.epoch == epoch() && !self.hears_primary && std::exchange(turn_, std::nullopt))
      postpone(now);
    const bool is_free = promise_.voted_for == Incarnation{} || promise_.voted_for == candidate;
    granted = is_complete && vote_request.epoch == epoch() && is_free && !self.hears_primary;
    if (granted) {
      promise_.voted_for = candidate;
      withdraw();
      postpone(now);
    }
  }
  return vote_for(candidate, vote_request, granted, self);
}

Vote Elector::vote_for(Incarnation candidate, const VoteRequest& request, bool granted,
                       const Standing& self) const {
  const auto excused = static_cast<std::uint8_t>(self.excused.to_ulong());
  return {epoch(), candidate, request.round, granted, self.joined, promise_.founded, excused, self.unix_ns};
}

void Elector::on_vote(NodeId voter, Incarnation incarnation, const Vote& vote, const Standing& self) {
  observe(vote.epoch);
  if (!vote.granted || vote.candidate != incarnation_) return;
  for (std::optional<Campaign>* each : {&campaign_, &overdue_}) {
    if (*each && vote.round == (*each)->vote_request.round) (*each)->count(voter, incarnation, vote, self);
  }
  if (overdue_ && (overdue_->joined.count() >= kMajority || overdue_->has_all_five()))
    campaign_ = std::exchange(overdue_, std::nullopt);
  if (!campaign_ || !campaign_->has_all_five()) return;
  const std::int64_t date = campaign_->median_date();
  refused_date_ = self.skip_dates.holds(date) ? std::nullopt : std::optional(date);
}

void Elector::Campaign::count(NodeId voter, Incarnation incarnation, const Vote& vote, const Standing& self) {
  // A second process with the same number does not displace the one that holds the seat.
  if (joined[voter]) return;
  granted[voter] = true;
  incarnations[voter] = incarnation;
  joined[voter] = vote.joined && self.log.roster[voter] == incarnation;
  founded[voter] = vote.founded;
  dates[voter] = vote.unix_ns;
  excused[voter] = vote.excused;
}

bool Elector::Campaign::is_rest_excused() const {
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (granted[voter] && !(granted | excused[voter]).all()) return false;
  }
  return true;
}

std::int64_t Elector::Campaign::median_date() const {
  std::array sorted = dates;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (!granted[voter]) sorted[voter] = INT64_MAX;
  }
  std::ranges::sort(sorted);
  return sorted[granted.count() / 2];
}

std::optional<Victory> Elector::tally(const Standing& self) const {
  // Three joined voters need no help: an unjoined candidate leaves the election to them.
  if (campaign_->joined.count() >= kMajority) return self.joined ? std::optional(Victory{}) : std::nullopt;
  if (campaign_->may_skip(self) && (!is_candidate() || campaign_->earlier == campaign_->incarnations))
    return Victory{campaign_->incarnations, campaign_->median_date()};
  return std::nullopt;
}

std::optional<Victory> Elector::victory(const Standing& self) const {
  return is_candidate() && self.can_lead ? tally(self) : std::nullopt;
}

}  // namespace tidecast::election
