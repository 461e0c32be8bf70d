#include <gtest/gtest.h>

#include <set>

#include "election/elector.hpp"
#include "election/seat.hpp"

namespace tidecast::election {
namespace {

constexpr Instant kStart{1000s};

Incarnation incarnation_of(NodeId node) { return {1, node + 1U}; }

log::Point log_of(std::uint64_t epoch, std::uint64_t end) {
  log::Point point{.position = {end}, .epoch = {epoch}};
  for (NodeId node = 0; node < kVoters; node++) point.roster[node] = incarnation_of(node);
  return point;
}

struct Candidate {
  explicit Candidate(bool joined)
      : self{log, joined, true, false}, vote_request(elector.stand_now(kStart, self)) {}

  void grant(NodeId node, bool joined, bool founded = true,
             std::optional<Incarnation> incarnation = std::nullopt) {
    elector.on_vote(node, incarnation.value_or(incarnation_of(node)),
                    {vote_request.epoch, incarnation_of(0), vote_request.round, 1, joined, founded}, self);
  }
  // False if it does not ask in a new round.
  bool ask_again() {
    const auto next = elector.poll(kStart, self);
    return next && !next->trial && next->epoch == vote_request.epoch &&
           std::exchange(vote_request, *next).round != next->round;
  }
  std::optional<Victory> victory() const { return elector.victory(self); }

  log::Point log = log_of(3, 900);
  Standing self;
  Elector elector{0, incarnation_of(0), {Epoch{3}, {}, true}, 25ms, 1, kStart};
  VoteRequest vote_request;
};

TEST(Elector, ThreeJoinedVotersElect) {
  Candidate candidate(true);
  candidate.grant(1, true);
  candidate.grant(2, false);
  candidate.grant(3, true, true, Incarnation{9, 9});
  EXPECT_FALSE(candidate.victory()) << "neither an unjoined nor a superseded incarnation counts";
  candidate.grant(3, true);
  EXPECT_FALSE(candidate.victory().value().all_five);
}

TEST(Elector, OtherwiseItTakesAllFiveWithAtMostTwoEmpty) {
  for (const int empty : {2, 3}) {
    Candidate candidate(false);
    do {
      for (NodeId node = 1; node < kVoters; node++) {
        EXPECT_FALSE(candidate.victory());
        candidate.grant(node, false, node > empty);
      }
    } while (!candidate.victory() && candidate.ask_again());
    EXPECT_EQ(candidate.victory() && candidate.victory()->all_five, empty == 2);
  }
}

using FiveDates = std::array<std::int64_t, kVoters>;

std::optional<Victory> ask_all_five(const FiveDates& dates, std::int64_t skips_from_ns) {
  Candidate candidate(false);
  candidate.self.unix_ns = dates[0];
  candidate.self.skip_dates.from_ns = skips_from_ns;
  do {
    for (NodeId node = 1; node < kVoters; node++) {
      Elector voter(node, incarnation_of(node), {Epoch{3}, {}, true}, 25ms, 1, kStart);
      Standing its = candidate.self;
      its.unix_ns = dates[node];
      const Vote vote = voter.on_vote_request(kStart, incarnation_of(0), candidate.vote_request, its);
      candidate.elector.on_vote(node, incarnation_of(node), vote, candidate.self);
    }
  } while (!candidate.victory() && candidate.ask_again());
  return candidate.victory();
}

TEST(Elector, TwoWrongDatesDoNotMisleadAllFive) {
  for (const FiveDates& dates :
       {FiveDates{1, 50, 2, 50, 50}, FiveDates{99, 50, 50, 50, 98}, FiveDates{50, 50, 1, 99, 50}}) {
    EXPECT_EQ(ask_all_five(dates, 50).value().unix_ns, 50);
    EXPECT_FALSE(ask_all_five(dates, 51)) << "the numbers would run ahead of the true date";
  }
}

TEST(Elector, AllFiveElectOnlyIfTheSameIncarnationsGrantTwoRounds) {
  Candidate candidate(false);
  const auto grant_all = [&](Incarnation fourth) {
    for (NodeId node = 1; node < 4; node++) candidate.grant(node, false);
    candidate.grant(4, false, true, fourth);
  };
  grant_all(incarnation_of(4));
  EXPECT_FALSE(candidate.victory());
  const VoteRequest first = candidate.vote_request;
  ASSERT_TRUE(candidate.ask_again());

  const VoteRequest second = std::exchange(candidate.vote_request, first);
  grant_all(incarnation_of(4));
  EXPECT_FALSE(candidate.victory()) << "late copies of the first votes";

  candidate.vote_request = second;
  const Incarnation restarted{9, 9};
  grant_all(restarted);
  EXPECT_FALSE(candidate.victory());
  ASSERT_TRUE(candidate.ask_again());
  grant_all(restarted);
  EXPECT_EQ(candidate.victory().value().all_five.value()[4], restarted);
}

TEST(Elector, AVoteThatArrivesAfterTheTimeoutStillWinsItsEpoch) {
  for (const bool is_outdated : {false, true}) {
    Candidate candidate(true);
    candidate.grant(1, true);
    ASSERT_TRUE(candidate.elector.poll(kStart + 1s, candidate.self).value().trial);
    ASSERT_TRUE(candidate.elector.poll(kStart + 2s, candidate.self).value().trial);
    if (is_outdated) candidate.elector.observe(candidate.vote_request.epoch.next());
    candidate.grant(2, true);
    EXPECT_EQ(candidate.victory().has_value(), !is_outdated);
  }
}

TEST(Elector, AnUnjoinedCandidateLeavesItToThreeJoinedVoters) {
  Candidate candidate(false);
  for (NodeId node = 1; node < kVoters; node++) candidate.grant(node, true);
  EXPECT_FALSE(candidate.victory());
}

TEST(Elector, VotesOnceAnEpochAndOnlyForACompleteLog) {
  const log::Point log = log_of(3, 900);
  const Standing self{log, true, true, false};
  Elector voter(1, incarnation_of(1), {Epoch{3}, {}, true}, 25ms, 1, kStart);
  EXPECT_FALSE(
      voter.on_vote_request(kStart, incarnation_of(0), {Epoch{4}, Epoch{3}, Position{899}}, self).granted);
  EXPECT_FALSE(
      voter.on_vote_request(kStart, incarnation_of(0), {Epoch{4}, Epoch{2}, Position{5000}}, self).granted);
  EXPECT_TRUE(
      voter.on_vote_request(kStart, incarnation_of(2), {Epoch{4}, Epoch{3}, Position{900}}, self).granted);
  EXPECT_FALSE(
      voter.on_vote_request(kStart, incarnation_of(3), {Epoch{4}, Epoch{3}, Position{950}}, self).granted);
  EXPECT_EQ(voter.promise().voted_for, incarnation_of(2));
}

TEST(Elector, APreVoteChangesNothingAndFailsWhileThePrimaryIsHeard) {
  const log::Point log = log_of(3, 900);
  Elector voter(1, incarnation_of(1), {Epoch{3}, {}, true}, 25ms, 1, kStart);
  const VoteRequest trial{Epoch{4}, Epoch{3}, Position{900}, 1, 1};
  EXPECT_FALSE(voter.on_vote_request(kStart, incarnation_of(0), trial, {log, true, true, true}).granted);
  EXPECT_TRUE(voter.on_vote_request(kStart, incarnation_of(0), trial, {log, true, true, false}).granted);
  EXPECT_EQ(voter.promise(), (log::Promise{Epoch{3}, {}, true}));
}

TEST(Elector, StandbysStandInTurnUntilOneOfThemHas) {
  const log::Point log = log_of(3, 900);
  const Standing self{log, true, true, false};
  std::set<Duration> turns;
  for (const NodeId node : {0, 1, 2, 4}) {
    Elector voter(node, incarnation_of(node), {Epoch{3}, {}, true}, 25ms, 1, kStart);
    voter.on_primary(kStart, 3, 4ms);
    turns.insert(voter.next_wakeup() - kStart);
    EXPECT_FALSE(
        voter.on_vote_request(kStart, incarnation_of(3), {Epoch{4}, Epoch{3}, Position{1}}, self).granted);
    EXPECT_GE(voter.next_wakeup(), kStart + 25ms);
  }
  EXPECT_EQ(turns, (std::set<Duration>{4ms, 5ms, 6ms, 7ms}));
}

TEST(Elector, TheWaitIsTheSameAfterThePrimaryHasStalled) {
  Elector voter(1, incarnation_of(1), {Epoch{3}, {}, true}, 25ms, 1, kStart);
  const auto wait_after = [&](Instant heard) {
    voter.on_primary(heard, 0, 4ms);
    return voter.next_wakeup() - heard;
  };
  const Duration usual = wait_after(kStart);
  EXPECT_EQ(wait_after(kStart + 3ms), usual);
  EXPECT_EQ(wait_after(kStart + 23ms), usual);
}

TEST(Elector, NoElectionBeginsWhileItsVotesWouldWaitBehindTheLog) {
  const log::Point log = log_of(3, 900);
  const Standing syncing{log, true, true, false, true}, synced{log, true, true, false, false};
  std::set<Duration> turns;
  for (const NodeId node : {0, 1, 2, 4}) {
    Elector voter(node, incarnation_of(node), {Epoch{3}, {}, true}, 25ms, 1, kStart);
    voter.on_primary(kStart, 3, 4ms);
    const VoteRequest trial{Epoch{4}, Epoch{3}, Position{900}, 1, 1};
    const Instant drained = kStart + 100ms;
    EXPECT_FALSE(voter.poll(drained, syncing));
    EXPECT_FALSE(voter.on_vote_request(drained, incarnation_of(3), trial, syncing).granted);
    EXPECT_TRUE(voter.on_vote_request(drained, incarnation_of(3), trial, synced).granted);
    turns.insert(voter.next_wakeup() - drained);
    EXPECT_TRUE(voter.poll(voter.next_wakeup(), synced));
  }
  EXPECT_EQ(turns, (std::set<Duration>{0ms, 1ms, 2ms, 3ms})) << "they still stand one after another";
}

TEST(Seat, JoinsOnceItsRecordIsAcknowledgedAndSyncedAndLeavesWhenSuperseded) {
  Seat seat(2, incarnation_of(2));
  log::Point log = log_of(3, 900);
  seat.on_durable(Position{900}, Position{900});
  EXPECT_FALSE(seat.joined());
  seat.on_log_end(log);
  seat.on_durable(Position{899}, Position{900});
  seat.on_durable(Position{900}, Position{899});
  EXPECT_FALSE(seat.joined());
  seat.on_durable(Position{900}, Position{900});
  EXPECT_TRUE(seat.joined());
  log.roster[2] = {9, 9};
  seat.on_log_end(log);
  EXPECT_FALSE(seat.joined());
}

}  // namespace
}  // namespace tidecast::election
