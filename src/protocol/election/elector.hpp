#pragma once

#include <bitset>
#include <optional>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "election/messages.hpp"
#include "log/durable.hpp"

namespace tidecast::election {

// In Unix nanoseconds.
struct Dates {
  std::int64_t from_ns = INT64_MIN;
  std::int64_t until_ns = INT64_MAX;

  bool holds(std::int64_t unix_ns) const { return from_ns <= unix_ns && unix_ns <= until_ns; }
};

// A voter's situation at the moment of a decision.
struct Standing {
  const log::Point& log;
  bool joined;
  bool can_lead;
  bool hears_primary;  // Or is it.
  // Its disk has yet to sync its promise, so another vote would wait behind that.
  bool is_syncing = false;
  // It may win an election by all five, which discards numbers, only if the voters' date is among these.
  Dates skip_dates;
  std::int64_t unix_ns = 0;      // Its date, unless it hears a primary.
  std::bitset<kVoters> excused;  // An operator has told it to elect without these.
  bool has_backlog = false;      // Some of its log is not synced, and its opening record would wait for that.
  bool awaits_witnesses = false;  // Some node may know of an acknowledged record that all five lack.
};

struct Victory {
  // Won with all five voters rather than three joined ones. Committed writes may have been lost, and the
  // opening record names these incarnations. Those of voters that all the others excused are zero.
  std::optional<log::Roster> all_five;
  // With all five, the median of their dates, which a minority of wrong clocks cannot mislead.
  std::int64_t unix_ns = 0;
};

// A node's epoch, and a voter's part in elections: Raft's rules with pre-vote, with votes by and to
// incarnations.
//
// Its user makes promise() durable before sending a Vote or acting on a Victory.
class Elector {
 public:
  Elector(NodeId node, Incarnation incarnation, const log::Promise& promise, Duration timeout,
          std::uint64_t seed, Instant now);

  const log::Promise& promise() const { return promise_; }
  Epoch epoch() const { return promise_.epoch; }
  bool is_candidate() const { return campaign_ && !campaign_->vote_request.trial; }
  bool has_all_five() const { return campaign_ && campaign_->has_all_five(); }

  // Raises the epoch, if `epoch` is higher.
  void observe(Epoch epoch);
  void on_joined() { promise_.founded = true; }
  // This epoch has a primary, which was just heard. The standbys take turns to stand, the first after
  // `silence`, so that they do not split the vote. Later tries wait for the timeout and a random spread.
  void on_primary(Instant now, NodeId primary, Duration silence);
  // That primary is known to be dead, so the first standby's turn comes at `first`, with no silence.
  void on_primary_dead(Instant first) { due_ = std::min(due_, first + behind_first_); }
  // Starts the wait for a primary afresh: the silence so far proves nothing.
  void postpone(Instant now);
  // This node was stalled, so that much of the silence proves nothing.
  void excuse_silence(Instant now, Duration stall) { due_ = std::min(due_ + stall, now + wait()); }

  // Each returns a vote request to broadcast, if one is due.
  std::optional<VoteRequest> poll(Instant now, const Standing& self);
  VoteRequest stand_now(Instant now, const Standing& self);

  Vote on_vote_request(Instant now, Incarnation candidate, const VoteRequest& vote_request,
                       const Standing& self);
  void on_vote(NodeId voter, Incarnation incarnation, const Vote& vote, const Standing& self);
  std::optional<Victory> victory(const Standing& self) const;
  // The voters' date when all five last granted this one's request, if it was one at which they may not
  // elect.
  std::optional<std::int64_t> refused_date() const { return refused_date_; }

  Instant next_wakeup() const { return campaign_ ? std::min(due_, campaign_->repeat_at) : due_; }

 private:
  struct Campaign {
    VoteRequest vote_request;
    Instant repeat_at;
    log::Roster incarnations{};  // Of those who granted.
    std::bitset<kVoters> granted, joined, founded;
    std::array<std::int64_t, kVoters> dates{};
    std::array<std::bitset<kVoters>, kVoters> excused{};  // By each.
    std::optional<log::Roster> earlier;  // The five that granted the round before, in the same epoch.

    void count(NodeId voter, Incarnation incarnation, const Vote& vote, const Standing& self);
    std::int64_t median_date() const;
    bool may_skip(const Standing& self) const {
      return has_all_five() && !self.awaits_witnesses && self.skip_dates.holds(median_date());
    }
    // An excused voter counts as an empty one that grants everything.
    bool is_rest_excused() const;
    bool has_all_five() const {
      // Among blank folders, an empty one may be that of a restore which has failed.
      const std::size_t needed = vote_request.end == Position{} ? kVoters : kMajority;
      return joined.count() < kMajority && is_rest_excused() && founded.count() >= needed;
    }
  };

  VoteRequest start(Instant now, bool trial, const Standing& self);
  VoteRequest ask_again(Instant now, const Standing& self);
  Vote vote_for(Incarnation candidate, const VoteRequest& request, bool granted, const Standing& self) const;
  Duration wait() const;
  void withdraw();
  std::optional<Victory> tally(const Standing& self) const;

  NodeId node_;
  Incarnation incarnation_;
  log::Promise promise_;
  Duration timeout_;
  Random random_;
  Instant due_;
  std::optional<Duration> turn_;  // Until someone stands: the silence after which this voter will.
  Duration behind_first_{};       // The part of that which lets others stand before it.
  Duration spread_;               // This voter's share of the random wait, drawn again for each round.
  std::uint32_t rounds_ = 0;
  int failures_ = 0;  // Elections stood in since the last primary. They lengthen the wait, for slow disks.
  std::optional<Campaign> campaign_;
  // This epoch's, once it has timed out. A slow disk's vote may still win it, while pre-votes are tried.
  std::optional<Campaign> overdue_;
  std::optional<std::int64_t> refused_date_;
};

}  // namespace tidecast::election
