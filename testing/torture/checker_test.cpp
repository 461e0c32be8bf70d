// Feeds the checker histories that are sound, and histories that each break one promise.
#include "torture/checker.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/test_scratch.hpp"
#include "torture/fields.hpp"
#include "torture/history_file.hpp"

namespace tidecast::torture {
namespace {

using testing::HasSubstr;
using Clauses = std::vector<Clause>;

constexpr Key kKey = kFirstRecord;
constexpr Key kHead = session_head(0);
constexpr std::uint64_t kAfterSpan = 1 << 26;
const std::optional<Promise> kSound;

Instant at(int microseconds) { return Instant(1s + std::chrono::microseconds(microseconds)); }
Clause put(Key key, std::int64_t number) { return {Verb::put, key, 0, 8, number}; }
Sighting holds(Key key, std::int64_t number) { return Sighting::of({key}, value_from(number, 8)); }
Clauses reserve(std::int64_t amount) {
  return {{Verb::add, kKey, 0, 0, amount}, {Verb::at_most, kKey, 0, 0, 100}};
}

// Each operation takes 10 us, and the staleness bound is 1,000.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    history_.push_back({{.kind = Kind::begin, .detail = 1000, .sent = at(0)}, {}, {}, "seed 7"});
  }

  Operation& add(Kind kind, int time) {
    return history_.emplace_back(Operation{{.kind = kind, .sent = at(time), .done = at(time + 10)}});
  }
  Operation& write(int time, std::uint64_t sequence, Clauses clauses, Kind kind = Kind::acknowledged) {
    Operation& write = add(kind, time);
    write.client = history_.size();
    write.sequence = sequence;
    write.clauses = std::move(clauses);
    return write;
  }
  void refuse(int time, std::uint32_t clause, Clauses clauses) {
    write(time, 0, std::move(clauses), Kind::guarded).detail = clause;
  }
  void write_unknown(int time, std::int64_t request) {
    Operation& unknown = write(time, 0, {put(kHead, request), put(kHead + 1, request)}, Kind::unknown);
    unknown.client = kHead;
    unknown.request = request;
  }
  Operation& read(int time, std::uint64_t sequence, std::vector<Sighting> sightings, Kind kind = Kind::read) {
    Operation& read = add(kind, time);
    read.sequence = sequence;
    read.sightings = std::move(sightings);
    return read;
  }

  // The verdict must not depend on where the horizons fall.
  std::optional<Promise> broken(Duration length = 0s) {
    Checker at_once;
    Checker stepwise;
    for (auto operation = history_.begin(); operation != history_.end(); ++operation) {
      at_once.add(*operation);
      stepwise.add({{.kind = Kind::horizon,
                     .sent = std::ranges::min_element(operation, history_.end(), {}, &Facts::sent)->sent}});
      stepwise.add(*operation);
    }
    const auto finish = [&](Checker& checker) {
      checker.add({{.kind = Kind::end, .done = at(0) + length}});
      return checker.violation() ? std::optional(checker.violation()->promise) : kSound;
    };
    const std::optional<Promise> verdict = finish(at_once);
    EXPECT_EQ(finish(stepwise), verdict);
    report_ = at_once.report();
    return verdict;
  }

  std::vector<Operation> history_;
  std::string report_;
};

class FeedCheckerTest : public CheckerTest {
 protected:
  FeedCheckerTest() {
    read(0, 0, {}, Kind::delivery);
    write(100, 1, {put(kKey, 1), put(kKey + 1, 1)});
    write(5000, 2, {put(kKey, 2)});
    write(9000, 4, {put(kKey, 4)});
  }
  // Long after the writes, which the replay must therefore keep.
  void give(std::uint64_t sequence, std::vector<Sighting> sightings, Kind kind = Kind::delivery) {
    read(50'000 + history_.size(), sequence, std::move(sightings), kind);
  }
  void give_first() { give(1, {holds(kKey, 1), holds(kKey + 1, 1)}); }
};

TEST_F(FeedCheckerTest, ASnapshotStandsForTheWritesSinceTheLastMark) {
  give_first();
  give(2, {holds(kKey, 2)}, Kind::feed_start);
  give(4, {holds(kKey, 4)});
  EXPECT_EQ(broken(), kSound);
}

TEST_F(FeedCheckerTest, AMarkMayNotPassAWrite) {
  give_first();
  give(2, {});
  give(4, {holds(kKey, 4)}, Kind::feed_start);
  EXPECT_EQ(broken(), Promise::feed);
}

TEST_F(FeedCheckerTest, AWriteComesWhole) {
  give(1, {holds(kKey, 1)});
  EXPECT_EQ(broken(), Promise::feed);
}

TEST_F(FeedCheckerTest, AWriteComesOnce) {
  give_first();
  give_first();
  EXPECT_EQ(broken(), Promise::feed);
}

TEST_F(FeedCheckerTest, OnlyAcknowledgedWritesCome) {
  give(2, {holds(kKey, 2)}, Kind::feed_start);
  give(3, {holds(kKey, 2)});
  EXPECT_EQ(broken(), Promise::feed);
}

TEST_F(FeedCheckerTest, ValuesAreThoseOfTheReplay) {
  give(1, {holds(kKey, 1), holds(kKey + 1, 9)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, AMirrorMayNotShowAWriteThatIsThenGivenUp) {
  write(0, 1, {put(kKey, 1)});
  read(100, 2, {holds(kKey, 2)});
  add(Kind::outage, 200);
  write(300, kAfterSpan, {put(kKey, 3)});
  EXPECT_EQ(broken(), kSound);
  history_[2].kind = Kind::mirror_read;
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, EveryClauseMeansWhatTheDocumentsSay) {
  write(0, 1, {{Verb::absent, kKey}, {Verb::put_default, kKey, 0, 8, 5}, {Verb::put_default, kKey, 0, 8, 6}});
  read(100, 1, {holds(kKey, 5)});
  write(2000, 2,
        {{Verb::unchanged, kKey, 0, 0, 1}, {Verb::patch, kKey, 1, 1, 1}, {Verb::add, kKey, 0, 0, -1}});
  read(2100, 2, {holds(kKey, 260)});
  refuse(4000, 0, {{Verb::unchanged, kKey, 0, 0, 1}});
  refuse(4100, 0, {{Verb::patch, kKey, 1, 8, 1}});
  refuse(4200, 0, {{Verb::add, kKey, 0, 0, INT64_MAX}});
  refuse(4300, 1, {{Verb::remove, kKey}, {Verb::at_least, kKey, 0, 0, 0}});
  write(6000, 7, {{Verb::at_least, kKey, 0, 0, 260}, {Verb::at_most, kKey, 0, 0, 260}, {Verb::remove, kKey}});
  read(8000, 7, {Sighting{{kKey}}}, Kind::final_read);
  EXPECT_EQ(broken(), kSound) << report_;
}

TEST_F(CheckerTest, StoredBoundIsTheOneThatTheWriteMeets) {
  const Clause at_most{Verb::at_most_key, kKey, 0, 0, kKey + 1};
  const Clause at_least{Verb::at_least_key, kKey, 0, 0, kKey + 1};
  refuse(0, 1, {put(kKey, 5), at_most});
  write(100, 1, {put(kKey, 5), put(kKey + 1, 5), at_most, at_least});
  refuse(200, 1, {put(kKey + 1, 4), at_most});
  refuse(300, 1, {put(kKey + 1, 6), at_least});
  refuse(400, 0, {{Verb::at_most_key, kKey, 0, 1, kKey + 1}});
  EXPECT_EQ(broken(), kSound) << report_;
  write(500, 2, {put(kKey, 6), at_most});
  EXPECT_EQ(broken(), Promise::linearizable);
}

class OrderTest : public CheckerTest {
 protected:
  static constexpr Key kOrder = kFirstOrder;
  static constexpr std::uint32_t kPrice = 1 << 2, kCap = 1 << 5, kFees = 1 << 9;

  OrderTest() { write(0, 1, {{Verb::put_fields, kOrder, 0, first_fields(9), 5}}); }
  static Sighting has(std::uint32_t offset, std::int64_t number) {
    return Sighting::of({kOrder, offset, 8}, value_from(number, 8));
  }
};

TEST_F(OrderTest, PatchChangesOnlyItsFields) {
  write(100, 2,
        {{Verb::patch_fields, kOrder, 0, kPrice | kCap, 6}, {Verb::equals_field, kOrder, 0, kCap, 6}});
  refuse(200, 0, {{Verb::equals_field, kOrder, 0, kCap, 5}});
  refuse(300, 0, {{Verb::patch_fields, kOrder + 1, 0, kCap, 5}});
  read(400, 2, {has(0, 5), has(13, 6), has(24, 5), has(32, 6)});
  EXPECT_EQ(broken(), kSound) << report_;
  read(500, 2, {has(24, 6)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(OrderTest, DefaultGivesOnlyTheFieldsThatAreLacking) {
  refuse(100, 0, {{Verb::patch_fields, kOrder, 0, kCap | kFees, 6}});
  refuse(200, 0, {{Verb::equals_field, kOrder, 0, kFees, 0}});
  write(300, 4, {{Verb::default_fields, kOrder, 0, first_fields(10), 7}});
  write(400, 5, {{Verb::default_fields, kOrder, 0, first_fields(9), 8}, {Verb::unchanged, kOrder, 0, 0, 4}});
  read(500, 5, {has(32, 5), has(412, 7)});
  EXPECT_EQ(broken(), kSound) << report_;
  read(600, 5, {has(32, 7)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(OrderTest, LackingFieldIsNotZero) {
  write(100, 2, {{Verb::at_most, kOrder, 412, 0, 0}});
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(OrderTest, SumStaysInRange) {
  write(100, 2, {{Verb::add, kOrder, 13, 0, kLargestInteger - 5}});
  EXPECT_EQ(broken(), kSound) << report_;
  write(200, 3, {{Verb::add, kOrder, 13, 0, 1}});
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, AcknowledgedWriteIsLost) {
  write(0, 1, {put(kKey, 5)});
  read(5000, 1, {Sighting{{kKey}}}, Kind::final_read);
  EXPECT_EQ(broken(), Promise::durable);
  EXPECT_THAT(report_, AllOf(HasSubstr("seed 7"), HasSubstr("durable"), HasSubstr("acknowledged as 1: PUT")));
}

TEST_F(CheckerTest, WriteIsAppliedTwice) {
  write(0, 1, {put(kKey, 0)});
  write(100, 3, reserve(7));
  read(200, 3, {holds(kKey, 14)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, ReadShowsALaterWriteThanItsNumber) {
  write(0, 1, {put(kKey, 1)});
  write(100, 2, {put(kKey, 2)});
  read(200, 1, {holds(kKey, 2)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, RefusedWriteIsPresent) {
  write(0, 1, {put(kKey, 90)});
  refuse(100, 1, reserve(20));
  read(200, 2, {holds(kKey, 110)});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, HalfATransferIsVisible) {
  std::vector<Sighting> book{holds(0, -5)};
  for (Key key = 1; key < kBookAccounts; ++key) book.push_back({{key}});
  write(0, 1, {put(0, -5), put(1, 5)});
  read(100, 1, book);
  EXPECT_EQ(broken(), Promise::atomic);
}

TEST_F(CheckerTest, ReadMayLagByTheBoundAndNoMore) {
  write(0, 1, {put(kKey, 1)});
  read(1010, 0, {Sighting{{kKey}}});
  EXPECT_EQ(broken(), kSound);
  read(1011, 0, {Sighting{{kKey}}});
  EXPECT_EQ(broken(), Promise::fresh);
}

TEST_F(CheckerTest, ReadLacksWhatAnotherReadSawLongAgo) {
  write(0, 1, {put(kKey, 1)}).done = at(9000);
  read(100, 1, {holds(kKey, 1)});
  read(2000, 0, {Sighting{{kKey}}});
  EXPECT_EQ(broken(), Promise::fresh);
}

TEST_F(CheckerTest, ReadFallsBelowItsNumber) {
  write(0, 1, {put(kKey, 1)});
  read(20, 0, {Sighting{{kKey}}}).after = 1;
  EXPECT_EQ(broken(), Promise::read_after);
}

TEST_F(CheckerTest, TwoWritesShareANumber) {
  write(0, 1, {put(kKey, 1)});
  write(5, 1, {put(kKey, 2)});
  EXPECT_EQ(broken(), Promise::unique_numbers);
}

TEST_F(CheckerTest, LaterWriteGetsALowerNumber) {
  write(0, 2, {put(kKey, 1)});
  write(100, 1, {put(kKey, 2)});
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, PipelineIsAppliedOutOfOrder) {
  write(0, 2, {put(kKey, 1)}).client = 9;
  write(1, 1, {put(kKey, 2)}).client = 9;
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, ReservationsExceedTheLimit) {
  write(0, 1, {put(kKey, 0)});
  write(100, 2, reserve(60));
  write(100, 3, reserve(60));
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, GuardMayFailOnlyOnAStateThatItCanHaveMet) {
  write(0, 1, {put(kKey, 0)});
  write(100, 2, reserve(60));
  refuse(95, 1, reserve(60));
  write(200, 4, reserve(-60));
  EXPECT_EQ(broken(), kSound);
  refuse(300, 1, reserve(60));
  write(400, 6, reserve(60));
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, AcknowledgedWithoutAQuorum) {
  add(Kind::no_quorum, 100).done = at(5000);
  write(95, 1, {put(kKey, 1)});
  write(200, 2, {put(kKey, 2)}).done = at(5001);
  EXPECT_EQ(broken(), kSound);
  write(300, 3, {put(kKey, 3)});
  EXPECT_EQ(broken(), Promise::quorum);
}

TEST_F(CheckerTest, UnknownWritesMayTakeEffectUpToAnyPoint) {
  for (int request = 1; request <= 3; ++request) write_unknown(request, request);
  read(100, 0, {Sighting{{kHead}}, Sighting{{kHead + 1}}});
  read(200, 2, {holds(kHead, 2), holds(kHead + 1, 2)});
  EXPECT_EQ(broken(), kSound);
  read(300, 2, {holds(kHead, 3), holds(kHead + 1, 3)});  // With no number to its name.
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, UnknownWriteIsHalfThere) {
  write_unknown(0, 1);
  read(200, 1, {holds(kHead, 1), Sighting{{kHead + 1}}});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, UnknownWriteComesAndGoes) {
  write_unknown(0, 1);
  read(200, 1, {holds(kHead, 1)});
  read(300, 2, {Sighting{{kHead}}});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, TextIsNotANumber) {
  constexpr std::int64_t kDigits = 0x3030303030303031;
  write(0, 1, {put(kKey, kDigits)});
  refuse(100, 0, {{Verb::at_least, kKey, 0, 0, 0}});
  refuse(200, 1, {put(kKey, 0), {Verb::add, kKey, 0, 0, kDigits}});
  write(300, 4, {{Verb::equals, kKey, 0, 8, kDigits}});
  refuse(400, 0, {{Verb::equals, kKey, 1, 7, kDigits}});
  EXPECT_EQ(broken(), kSound) << report_;
  write(500, 6, {{Verb::at_least, kKey, 0, 0, 0}});
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(CheckerTest, RangeIsCutAtTheEndOfItsValue) {
  const std::string value = value_from(5, 20);
  write(0, 1, {{Verb::put, kKey, 0, 20, 5}});
  read(100, 1,
       {Sighting::of({kKey, 4, 3}, value.substr(4, 3)), Sighting::of({kKey, 16, 9}, value.substr(16)),
        Sighting::of({kKey, 30, 1}, ""), Sighting{{kKey + 1, 4, 3}}});
  EXPECT_EQ(broken(), kSound) << report_;
  read(200, 1, {Sighting{{kKey, 30, 1}}});  // Empty is not missing.
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, RangesOfOneKeyComeFromTwoWrites) {
  write(0, 1, {put(kKey, 0x0101)});
  write(100, 2, {put(kKey, 0x0202)});
  read(105, 1, {Sighting::of({kKey, 0, 1}, "\1"), Sighting::of({kKey, 1, 1}, "\2")});
  EXPECT_EQ(broken(), Promise::replay);
}

// Keys 600 and 601 stay, 602 goes before the listing, and 603 goes and 604 comes during it.
class ListingTest : public CheckerTest {
 protected:
  ListingTest() {
    write(0, 1, {put(600, 1), put(601, 1), put(602, 1), put(603, 1), put(700, 1)});
    write(100, 2, {{Verb::remove, 602}});
    write(3000, 3, {{Verb::remove, 603}, put(604, 1), {Verb::remove, 601}, put(601, 2)});
  }
  std::optional<Promise> verdict(const std::vector<Key>& keys) {
    Operation& listing = read(2900, 3, {}, Kind::listing);
    listing.detail = 60;
    listing.done = at(3100);
    for (const Key key : keys) listing.sightings.push_back({{key}});
    const std::optional<Promise> promise = broken();
    history_.pop_back();
    return promise;
  }
};

TEST_F(ListingTest, MayHaveOrLackAKeyThatCameOrWent) {
  EXPECT_EQ(verdict({601, 600}), kSound) << report_;
  EXPECT_EQ(verdict({600, 601, 603, 604}), kSound) << report_;
  EXPECT_THAT(report_, HasSubstr("1 listings"));
}

TEST_F(ListingTest, LacksAKeyThatStayed) {
  EXPECT_EQ(verdict({601}), Promise::listing);
  EXPECT_EQ(verdict({600}), Promise::listing);
}

TEST_F(ListingTest, HasAKeyTwice) { EXPECT_EQ(verdict({600, 601, 604, 604}), Promise::listing); }

TEST_F(ListingTest, HasAKeyThatWasNotThere) {
  EXPECT_EQ(verdict({600, 601, 602}), Promise::listing);
  EXPECT_EQ(verdict({600, 601, 605}), Promise::listing);
}

TEST_F(ListingTest, MayLackAKeyThatADiscardedWriteRemovedOnlyIfItEndsBeforeTheSpan) {
  Operation& listing = read(5000, 4, {{{601}}, {{604}}}, Kind::listing);
  listing.detail = 60;
  listing.done = at(7000);
  const std::size_t place = history_.size() - 1;
  write(8000, kAfterSpan + 5, {put(700, 2)});
  EXPECT_NE(broken(), kSound) << "only an outage discards writes";
  history_.insert(history_.end() - 1, {{.kind = Kind::outage, .sent = at(6000), .done = at(6100)}});
  EXPECT_EQ(broken(), kSound) << report_;
  history_[place].sequence = kAfterSpan + 4;
  EXPECT_EQ(broken(), Promise::listing);
}

// Client 6 holds the name, and client 7 takes it as write 4.
class RivalsTest : public CheckerTest {
 protected:
  RivalsTest() {
    write(0, 1, {}, Kind::claim).client = 6;
    under(1, 1, write(100, 2, {put(kKey, 0)}));
    write(300, 4, {}, Kind::claim).client = 7;
  }
  static Operation& under(std::uint64_t claim, std::uint64_t request, Operation& write) {
    write.client = claim == 1 ? 6 : 7;
    write.after = claim;
    write.request = request;
    return write;
  }
};

TEST_F(RivalsTest, OlderMayLearnLateOfAWriteBeforeTheClaim) {
  under(1, 2, write(200, 3, reserve(60))).done = at(900);
  under(4, 3, write(400, 5, reserve(30)));
  EXPECT_EQ(broken(), kSound) << report_;
}

TEST_F(RivalsTest, OlderWritesAfterTheClaim) {
  under(1, 2, write(400, 5, reserve(60)));
  EXPECT_EQ(broken(), Promise::fenced);
}

TEST_F(RivalsTest, BothAreToldThatOneWriteIsTheirs) {
  under(1, 2, write(200, 5, reserve(60))).done = at(900);
  under(4, 2, write(400, 5, reserve(60)));
  EXPECT_EQ(broken(), Promise::fenced);
}

TEST_F(RivalsTest, BothAreGivenOneRefusal) {
  under(1, 2, write(200, 0, reserve(200), Kind::guarded)).detail = 1;
  under(4, 2, write(400, 0, reserve(200), Kind::guarded)).detail = 1;
  EXPECT_EQ(broken(), Promise::fenced);
}

class LostWriteTest : public CheckerTest {
 protected:
  LostWriteTest() {
    write(0, 1, {put(kKey, 1)});
    read(100, 2, {holds(kKey, 2)});
  }
};

TEST_F(LostWriteTest, IsAllowedOnlyAtAnOutage) {
  write(9000, kAfterSpan, {put(kKey + 1, 1)});
  EXPECT_EQ(broken(), Promise::replay);
  add(Kind::outage, 200);
  EXPECT_EQ(broken(), kSound);
}

TEST_F(LostWriteTest, MustNotLendItsNumberToAnother) {
  add(Kind::outage, 200);
  write(9000, 2, {put(kKey, 3)});
  EXPECT_EQ(broken(), Promise::linearizable);
}

TEST_F(LostWriteTest, MustLookTheSameToEveryReader) {
  read(150, 2, {holds(kKey, 1)});
  add(Kind::outage, 200);
  write(9000, kAfterSpan, {put(kKey + 1, 1)});
  EXPECT_EQ(broken(), Promise::unique_numbers);
}

TEST_F(LostWriteTest, MustNotPassAsTheNumberOfARead) {
  add(Kind::outage, 200);
  write(9000, kAfterSpan, {put(kKey + 1, 1)});
  read(9100, kAfterSpan, {holds(kKey, 1)}).after = 2;
  EXPECT_EQ(broken(), Promise::read_after);
}

TEST_F(CheckerTest, OutageDoesNotExcuseAnAcknowledgedWrite) {
  write(0, 1, {put(kKey, 1)});
  add(Kind::outage, 200);
  write(9000, kAfterSpan, {put(kKey + 1, 1)});
  read(9100, kAfterSpan, {Sighting{{kKey}}});
  EXPECT_EQ(broken(), Promise::replay);
}

TEST_F(CheckerTest, RefusingEveryReadIsNotAPass) {
  for (int i = 1; i <= 100; ++i) write(i * 100, i, {put(kKey, i)});
  add(Kind::refusals, 0).detail = 1000;
  EXPECT_EQ(broken(1s), Promise::useful);
}

TEST_F(CheckerTest, ComplaintIsShownWithTheLastFaults) {
  add(Kind::fault, 0).text = "kill 3";
  history_.push_back(complaint(Promise::survives, "node 4 ended"));
  EXPECT_EQ(broken(), Promise::survives);
  EXPECT_THAT(report_, AllOf(HasSubstr("node 4 ended"), HasSubstr("kill 3")));
}

TEST_F(CheckerTest, FileGivesBackItsHistoryAndShowsDamage) {
  write(0, 1, {put(kKey, 5)});
  read(100, 1, {holds(kKey, 5)});
  const Scratch scratch;
  const auto path = scratch / "history";
  {
    HistoryWriter writer(path);
    for (const Operation& operation : history_) writer.add(operation);
  }
  EXPECT_THROW(HistoryWriter{path}, Error);
  std::size_t count = 0;
  read_history(path,
               [&](const Operation& read) { EXPECT_EQ(describe(read), describe(history_.at(count++))); });
  EXPECT_EQ(count, history_.size());

  std::fstream(path, std::ios::in | std::ios::out).seekp(-10, std::ios::end).put('x');
  EXPECT_THROW(read_history(path, [](const Operation&) {}), Error);
}

}  // namespace
}  // namespace tidecast::torture
