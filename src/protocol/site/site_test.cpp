#include <gmock/gmock.h>

#include "base/books.hpp"
#include "base/error.hpp"
#include "site/liaison.hpp"
#include "table/spans.hpp"

namespace tidecast::site {
namespace {

using log::Bond;
using log::RecordKind;
using table::Condition;
using testing::HasSubstr;
using testing::ThrowsMessage;
using enum Order::Kind;

constexpr ClusterId kA{0xa}, kB{0xb}, kC{0xc};
constexpr Duration kLease = 3s;
constexpr log::Site kSeed{.book = kA, .live = kA, .capacity = 1000};

log::Site pair_of(bool strict, Bond bond = Bond::paired) {
  log::Site site = paired(kSeed, kB, strict).site;
  site.bond = bond;
  return site;
}

// A primary that was elected at one second, and whose log ends at write 10.
struct Primary {
  Primary(ClusterId own, const log::Site& site)
      : end{.position = {1}, .sequence = {10}, .capacity = 1000, .site = site},
        liaison({own, own.value, kLease, 1ms}, end, Instant(1s)) {
    acknowledge();
  }

  log::Record next(RecordKind kind, std::uint64_t count, Bytes body = {}) const {
    return {{.size = 1, .kind = kind, .previous = end.sequence, .count = count}, body};
  }
  void acknowledge(Instant vouched = Instant::max()) {
    liaison.on_progress({end.position, end.sequence, {end.sequence, hash}, vouched});
  }
  void write(std::uint64_t count) {
    end.advance(next(RecordKind::writes, count));
    acknowledge();
  }
  // True if it logged a site record.
  bool turn(Instant now) {
    liaison.poll(now);
    const std::optional<Entry> entry = liaison.is_draining() ? liaison.take_entry(now, 0) : std::nullopt;
    if (!entry) return false;
    const log::Site before = end.site;
    end.advance(next(RecordKind::site, entry->numbers, bytes_of(entry->site)));
    liaison.on_logged(before);
    return true;
  }
  std::optional<Answer> ask(Primary& other, Instant now) const {
    return other.liaison.answer(now, liaison.ask(now).value(), now);
  }
  void hear(Primary& other, Instant now) { liaison.hear(now, ask(other, now).value()); }

  log::Point end;
  std::uint64_t hash = 0;
  Liaison liaison;
};

constexpr Instant kNow(10s);

TEST(Liaison, PairsWithTheCopyThatAnswersAndStopsNoRead) {
  Primary live(kA, {}), warm(kB, kSeed);
  live.hear(live, kNow);
  EXPECT_FALSE(live.liaison.is_engaged());
  EXPECT_THAT([&] { live.liaison.begin(kNow, {pair}); }, ThrowsMessage<Error>(HasSubstr("no warm copy")));
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{});
  const auto order = live.liaison.begin(kNow, {pair, true});
  ASSERT_TRUE(live.turn(kNow));
  EXPECT_EQ(live.end.site, pair_of(true));
  EXPECT_EQ(live.liaison.closed(kNow), std::nullopt);
  EXPECT_EQ(live.liaison.result(order), std::nullopt);
  live.acknowledge();
  live.turn(kNow);
  EXPECT_EQ(live.liaison.result(order), Sequence{11});
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{}) << "the copy cannot be promoted yet";
}

TEST(Liaison, OnlyThePartnersCurrentPrimaryConfirms) {
  Primary live(kA, pair_of(true)), warm(kB, pair_of(true)), drill(kC, pair_of(true));
  live.hear(drill, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{});
  EXPECT_EQ(live.liaison.closed(kNow), Condition::no_lease);
  EXPECT_THAT([&] { drill.liaison.begin(kNow, {promote}); },
              ThrowsMessage<Error>(HasSubstr("not the partner")));
  warm.acknowledge(kNow);
  EXPECT_FALSE(live.ask(warm, kNow));
  warm.acknowledge(kNow + 1ns);
  Answer answer = live.ask(warm, kNow).value();
  answer.nonce.reign++;
  live.liaison.hear(kNow, answer);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{});
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{10});
  live.liaison.begin(kNow, {alone});
  ASSERT_TRUE(live.turn(kNow));
  EXPECT_EQ(live.liaison.confirmed(), Sequence{});
}

TEST(Liaison, ASiteThatWasRolledBackStaysHeldHoweverOftenItStarts) {
  const auto start_cold = [](Primary& site, int times) {
    for (; times > 0; --times) {
      site.end.site = site.end.site.after_skip(table::kAllFiveNumbers - 1);
      site.end.sequence = site.end.sequence + table::kAllFiveNumbers;
    }
    site.acknowledge();
  };
  for (const int starts : {1, 2, 3}) {
    for (const int copied_starts : {0, 1, 2, 3}) {
      for (const std::uint64_t lost : std::array<std::uint64_t, 3>{0, 1, table::kAllFiveNumbers}) {
        SCOPED_TRACE(fmt::format("{} starts, {} copied, {} writes lost", starts, copied_starts, lost));
        Primary live(kA, pair_of(false)), warm(kB, pair_of(false));
        start_cold(warm, copied_starts);
        warm.write(lost);
        start_cold(live, starts);
        live.hear(warm, kNow);
        const bool is_ahead = lost > 0 || copied_starts > starts;
        ASSERT_EQ(live.turn(kNow), !is_ahead);
        EXPECT_EQ(live.liaison.status(kNow).copy_ahead_to, is_ahead ? warm.end.sequence : Sequence{});
        if (!is_ahead) continue;
        EXPECT_EQ(live.liaison.closed(kNow), Condition::held);
        EXPECT_EQ(live.liaison.confirmed(), Sequence{});
        EXPECT_THAT([&] { live.liaison.begin(kNow, {alone}); },
                    ThrowsMessage<Error>(HasSubstr("rolled back")));
      }
    }
  }
}

TEST(Liaison, ACopyThatWasAheadIsNotPairedOnceTheNumbersHavePassedIt) {
  Primary live(kA, {}), warm(kB, kSeed), seeded_again(kC, kSeed);
  warm.write(1);
  live.acknowledge(kNow);
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.status(kNow).copy_ahead_to, Sequence{}) << "it may only have been deposed";
  live.write(5);
  live.hear(warm, kNow);
  EXPECT_THAT([&] { live.liaison.begin(kNow, {pair}); }, ThrowsMessage<Error>(HasSubstr("rolled back")));
  live.hear(seeded_again, kNow);
  live.liaison.begin(kNow, {pair});
  EXPECT_TRUE(live.turn(kNow));
}

TEST(Liaison, AStrictSiteWhoseClockIsSixPercentSlowerStillServesNoReadAfterThePromotion) {
  Primary live(kA, pair_of(true)), warm(kB, pair_of(true));
  live.hear(warm, kNow);
  live.hear(warm, kNow);  // This question shows that the live site still counts on its partner.
  warm.liaison.begin(kNow, {promote});
  Duration until_promoted{}, until_closed{};
  while (until_promoted < 2 * kLease && !warm.turn(kNow + until_promoted)) until_promoted += 1ms;
  while (until_closed < 2 * kLease && !live.liaison.closed(kNow + until_closed)) until_closed += 1ms;
  EXPECT_LE(until_promoted, kLease);
  EXPECT_LE(until_closed + longest_proof(kLease), until_promoted * 94 / 100);
}

TEST(Liaison, AStrictSiteClosesBeforeItsPartnerIsPromotedAndThenYields) {
  Primary live(kA, pair_of(true)), warm(kB, pair_of(true));
  live.hear(warm, kNow);
  const Answer slow = live.ask(warm, kNow).value();
  warm.liaison.begin(kNow, {promote});
  live.liaison.hear(kNow + 2s, slow);
  live.write(5);
  EXPECT_EQ(live.liaison.closed(kNow + 2s), std::nullopt);
  EXPECT_FALSE(live.ask(warm, kNow + 2s));
  EXPECT_FALSE(warm.turn(kNow + kLease - 100ms));
  EXPECT_EQ(live.liaison.closed(kNow + kLease - 100ms), Condition::no_lease);

  ASSERT_TRUE(warm.turn(kNow + kLease));
  EXPECT_EQ(warm.liaison.closed(kNow + kLease), Condition::warm);
  warm.acknowledge();
  warm.turn(kNow + kLease);
  EXPECT_EQ(warm.liaison.closed(kNow + kLease), std::nullopt);
  live.hear(warm, kNow + kLease);
  EXPECT_EQ(live.liaison.closed(kNow + kLease), Condition::yielded);
  ASSERT_TRUE(live.turn(kNow + kLease));
  EXPECT_EQ(live.end.sequence, Sequence{15});
  EXPECT_EQ(live.end.site.kept, Sequence{10});
}

TEST(Liaison, APromotionNeedsAStatementUnlessThePairIsStrictAndPaired) {
  for (const log::Site& site : {pair_of(false), pair_of(true, Bond::held)}) {
    Primary warm(kB, site);
    EXPECT_THAT([&] { warm.liaison.begin(Instant(1s), {promote}); },
                ThrowsMessage<Error>(HasSubstr("--other-site-is-stopped")));
    warm.liaison.begin(Instant(1s), {.kind = promote, .other_is_stopped = true});
    EXPECT_FALSE(warm.turn(Instant(kLease)));  // An earlier primary may have given a lease.
    EXPECT_TRUE(warm.turn(Instant(1s + kLease)));
  }
}

bool needs_statement(Primary& warm, Instant now) try {
  warm.liaison.begin(now, {promote});
  return false;
} catch (const Error& error) {
  EXPECT_THAT(error.what(), HasSubstr("--other-site-is-stopped"));
  return true;
}

TEST(Liaison, AStrictCopyNeedsAStatementUnlessItsPrimaryHasLatelyHeardThePairingStand) {
  Primary live(kA, pair_of(true)), warm(kB, pair_of(true));
  EXPECT_TRUE(needs_statement(warm, kNow));
  live.hear(warm, kNow);
  EXPECT_TRUE(needs_statement(warm, kNow)) << "that question may be older than this reign";
  live.acknowledge(kNow);
  live.hear(warm, kNow);
  EXPECT_TRUE(needs_statement(warm, kNow)) << "the asker may have been deposed";
  live.acknowledge();
  live.hear(warm, kNow);
  EXPECT_TRUE(needs_statement(warm, kNow + 1min));
  EXPECT_FALSE(needs_statement(warm, kNow + 50s));
}

TEST(Liaison, ACopyThatHasHeardOfItsDropIsNotPromotedThoughItsLogLacksIt) {
  Primary live(kA, pair_of(true)), warm(kB, pair_of(true));
  live.hear(warm, kNow);
  live.liaison.begin(kNow, {alone});
  live.hear(warm, kNow);
  EXPECT_TRUE(needs_statement(warm, kNow));
  ASSERT_TRUE(live.turn(kNow));
  live.acknowledge();
  live.hear(warm, kNow);
  const Order stated{.kind = promote, .other_is_stopped = true};
  EXPECT_THAT([&] { warm.liaison.begin(kNow, stated); }, ThrowsMessage<Error>(HasSubstr("not the partner")));
}

TEST(Liaison, ACopyThatHasOnlyAnEarlierPairingConfirmsNothing) {
  Primary live(kA, paired(dropped(pair_of(false)).site, kB, false).site), warm(kB, pair_of(false));
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{}) << "it is about to copy its drop";
}

TEST(Liaison, ASwitchWaitsForThePartnerAndGivesUpAfterTwoSeconds) {
  Primary live(kA, pair_of(false)), warm(kB, pair_of(false));
  live.write(1);
  live.hear(warm, kNow);
  const auto order = live.liaison.begin(kNow, {switch_over});
  EXPECT_FALSE(live.turn(kNow + 1s));
  EXPECT_TRUE(live.liaison.is_draining());
  EXPECT_FALSE(live.turn(kNow + 2s));
  EXPECT_FALSE(live.liaison.is_draining());
  EXPECT_THAT([&] { live.liaison.result(order); }, ThrowsMessage<Error>(HasSubstr("stays live")));

  live.liaison.begin(kNow + 2s, {switch_over});
  warm.write(1);
  live.hear(warm, kNow + 2s);
  ASSERT_TRUE(live.turn(kNow + 2s));
  EXPECT_EQ(live.liaison.cursor(), (Cursor{kA, {12}}));
  EXPECT_EQ(role_of(live.end.site, kB), Role::held);
}

TEST(Liaison, ACopyWhoseHashDiffersConfirmsNothing) {
  Primary live(kA, pair_of(false)), warm(kB, pair_of(false));
  warm.hash = 1;
  warm.acknowledge();
  live.hear(warm, kNow);
  EXPECT_TRUE(live.liaison.status(kNow).differs);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{});
  EXPECT_THAT([&] { live.liaison.begin(kNow, {switch_over}); },
              ThrowsMessage<Error>(HasSubstr("hash differs")));
}

// A fail-over may still lose the record, and the other site would have acted on it.
TEST(Liaison, AnswersNothingWhileASiteRecordIsUnacknowledged) {
  Primary live(kA, pair_of(true)), warm(kB, kSeed);
  warm.end.advance(warm.next(RecordKind::site, 1, bytes_of(pair_of(true))));
  warm.liaison.on_logged(kSeed);
  EXPECT_FALSE(live.ask(warm, kNow));
  warm.acknowledge();
  EXPECT_TRUE(live.ask(warm, kNow));
}

TEST(Liaison, ConfirmsNoWriteThatTheCopyHasOnlyLogged) {
  Primary live(kA, pair_of(false)), warm(kB, pair_of(false));
  live.write(5);
  warm.end.advance(warm.next(RecordKind::writes, 5));
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{10});
  warm.acknowledge();
  live.hear(warm, kNow);
  EXPECT_EQ(live.liaison.confirmed(), Sequence{15});
}

TEST(Liaison, HeedsNoPartnerWithEqualMovesThatNamesAnotherSiteAsLive) {
  log::Site own = pair_of(true);
  own.moves = 1;
  Primary live(kA, own), rival(kB, promoted({.site = pair_of(true)}, 0).site);
  live.hear(rival, kNow);
  EXPECT_EQ(live.liaison.closed(kNow), Condition::no_lease);
}

TEST(Liaison, TheLagCountsNoSkippedNumbers) {
  Primary live(kA, pair_of(false)), warm(kB, pair_of(false));
  live.write(5);
  live.turn(kNow);
  live.end.advance(live.next(RecordKind::site, 1000, bytes_of(live.end.site.after_skip(999))));
  live.acknowledge();
  live.hear(warm, kNow + 1s);
  EXPECT_EQ(live.liaison.status(kNow + 1s).lacking, 6U);
  EXPECT_EQ(live.liaison.status(kNow + 1s).lag, 1s);
  EXPECT_EQ(warm.liaison.status(kNow + 1s).lacking, 6U);
}

TEST(Copier, TakesOnlyTheNextRecordOfItsOwnBook) {
  Primary warm(kB, pair_of(false));
  Copier& copier = warm.liaison.copier();
  const auto writes = [](std::uint64_t previous) {
    return log::Record{{.kind = RecordKind::writes, .previous = {previous}, .count = 2}};
  };
  EXPECT_FALSE(copier.translate(writes(8)));
  EXPECT_THROW(copier.translate(writes(9)), Error);
  EXPECT_TRUE(copier.translate(writes(10)));
  EXPECT_THROW(copier.translate(writes(11)), Error);
  EXPECT_FALSE(copier.translate(warm.next(RecordKind::site, 0, bytes_of(pair_of(false, Bond::yielded)))));
  EXPECT_THROW(copier.translate(warm.next(RecordKind::site, 1, bytes_of(log::Site{.book = kC}))), Error);
  EXPECT_THROW(copier.translate(warm.next(RecordKind::opening, 2, bytes_of(log::Opening{}))), Error);

  const log::Opening of_all_five{.roster = {{{1}}}};
  const log::Record skip =
      copier.translate(warm.next(RecordKind::opening, table::kAllFiveNumbers, bytes_of(of_all_five))).value();
  EXPECT_EQ(skip.header.count, table::kAllFiveNumbers);
  EXPECT_EQ(load<log::Site>(skip.body.data()).bond, Bond::held);
}

TEST(Copier, WaitsUntilItsCapacityIsRaisedToo) {
  Primary warm(kB, pair_of(false));
  const std::uint64_t capacity = 2000;
  const log::Record rise = warm.next(RecordKind::capacity, 0, bytes_of(capacity));
  EXPECT_TRUE(warm.liaison.copier().lacks_capacity(rise));
  EXPECT_EQ(warm.liaison.status(kNow).needed_capacity, capacity);
  warm.end.advance(rise);
  EXPECT_FALSE(warm.liaison.copier().lacks_capacity(rise));
}

TEST(Promotion, LandsPastEveryNumberThatAnotherSiteMayUse) {
  log::Point end{.site = pair_of(false)};
  const auto jumps = [&](Duration age) { return promoted(end, age / 1ns).numbers / kJump; };
  EXPECT_EQ(jumps(-24h), 1U);
  EXPECT_EQ(jumps(1s), 1U);
  EXPECT_EQ(jumps(240h), 13U);
  EXPECT_EQ(jumps(std::chrono::years(20)), 64U);
  end.site.bond = Bond::held;
  end.site.drops = 2;
  EXPECT_EQ(jumps(1s), 6U);
  end.sequence = Sequence{kMaxSequence} - 6 * kJump;
  EXPECT_THROW(jumps(1s), Error);
}

TEST(Promotion, SoManyTakeTheFirstBookToNumbersThatNeedTheirBook) {
  const auto promotions = [](Duration age) {
    int count = 0;
    for (log::Point end{.site = pair_of(false)}; !needs_book(end.sequence.value); ++count)
      end.sequence = end.sequence + promoted(end, age / 1ns).numbers;
    return count;
  };
  EXPECT_EQ(promotions(1s), 512);
  EXPECT_EQ(promotions(std::chrono::weeks(7)), 8);
}

}  // namespace
}  // namespace tidecast::site
