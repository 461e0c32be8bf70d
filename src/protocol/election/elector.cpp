#include "election/elector.hpp"

#include <algorithm>

namespace tidecast::election {

Elector::Elector(NodeId node, Life life, const log::Promise& promise, Duration timeout, std::uint64_t seed,
                 Instant now)
    : node_(node),
      life_(life),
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
  campaign_.reset();
}

void Elector::on_primary(Instant now) {
  campaign_.reset();
  failures_ = 0;
  postpone(now);
}

void Elector::postpone(Instant now) { due_ = now + (timeout_ + spread_) * std::clamp(failures_, 1, 32); }

std::optional<Canvass> Elector::poll(Instant now, const Standing& self) {
  if (!self.can_lead) {
    campaign_.reset();
    if (now >= due_) postpone(now);
    return std::nullopt;
  }
  if (campaign_ && campaign_->canvass.trial && tally(self)) return stand_now(now, self);
  if (now >= due_) return start(now, true, self);
  if (!campaign_ || now < campaign_->repeat_at) return std::nullopt;
  campaign_->repeat_at = now + timeout_ / 8;
  return campaign_->canvass;
}

Canvass Elector::stand_now(Instant now, const Standing& self) {
  observe(epoch().next());
  promise_.voted_for = life_;
  failures_++;
  return start(now, false, self);
}

Canvass Elector::start(Instant now, bool trial, const Standing& self) {
  spread_ = Duration(random_.below(timeout_.count() / 2));
  postpone(now);
  const Canvass canvass{trial ? epoch().next() : epoch(), self.log.epoch, self.log.position, ++rounds_,
                        trial};
  campaign_ = Campaign{canvass, now + timeout_ / 8};
  count(node_, life_, self.joined, promise_.founded, self);
  return canvass;
}

Vote Elector::on_canvass(Instant now, Life candidate, const Canvass& canvass, const Standing& self) {
  const bool is_complete = canvass.covers(self.log);
  bool granted = false;
  if (canvass.trial) {
    granted = is_complete && canvass.epoch > epoch() && !self.hears_primary;
  } else {
    observe(canvass.epoch);
    const bool is_free = promise_.voted_for == Life{} || promise_.voted_for == candidate;
    granted = is_complete && canvass.epoch == epoch() && is_free && !self.hears_primary;
    if (granted) {
      promise_.voted_for = candidate;
      campaign_.reset();
      postpone(now);
    }
  }
  return {epoch(), candidate, canvass.round, granted, self.joined, promise_.founded};
}

void Elector::on_vote(NodeId voter, Life life, const Vote& vote, const Standing& self) {
  observe(vote.epoch);
  if (campaign_ && vote.granted && vote.candidate == life_ && vote.round == campaign_->canvass.round) {
    count(voter, life, vote.joined, vote.founded, self);
  }
}

void Elector::count(NodeId voter, Life life, bool joined, bool founded, const Standing& self) {
  // A second process with the same number does not displace the one that holds the seat.
  if (campaign_->joined[voter]) return;
  campaign_->granted[voter] = true;
  campaign_->lives[voter] = life;
  campaign_->joined[voter] = joined && self.log.roster[voter] == life;
  campaign_->founded[voter] = founded;
}

std::optional<Victory> Elector::tally(const Standing& self) const {
  // Three joined voters need no help: an unjoined candidate leaves the election to them.
  if (campaign_->joined.count() >= kMajority) return self.joined ? std::optional(Victory{}) : std::nullopt;
  if (campaign_->granted.all() && campaign_->founded.count() >= kMajority) return Victory{campaign_->lives};
  return std::nullopt;
}

std::optional<Victory> Elector::victory(const Standing& self) const {
  return is_candidate() && self.can_lead ? tally(self) : std::nullopt;
}

}  // namespace tidecast::election
