#include <gmock/gmock.h>

#include <latch>

#include "base/random.hpp"
#include "feed/consumer.hpp"
#include "feed/test_log.hpp"
#include "writes/misfits.hpp"

namespace tidecast::feed {
namespace {

using ::testing::StartsWith;

// Like "3 a=v b=v; 5 a=v; ".
std::string describe(Bytes packed) {
  std::string text;
  while (const auto write = take<PackedWrite>(packed)) {
    text += std::to_string(write->sequence.value);
    Bytes changes = packed.first(write->size);
    for (std::size_t left = write->changes; left > 0; --left) {
      const PackedChange change = take<PackedChange>(changes).value();
      text += fmt::format(" {}={}", to_text(changes.first(change.key_size)),
                          to_text(changes.subspan(change.key_size, change.size)));
      changes = changes.subspan(change.key_size + change.size);
    }
    EXPECT_TRUE(changes.empty());
    packed = packed.subspan(write->size);
    text += "; ";
  }
  return text;
}

Cursor at(std::uint64_t number) { return {TestLog::kBook, {number}}; }
Filter keys(std::vector<std::string> prefixes = {}) { return {std::move(prefixes), false}; }

class Feed : public ::testing::Test {
 protected:
  using Start = decltype(Request::start);

  Feed() { log.open_epoch(0); }

  // Runs a request to its end, in simulated time. Throws its error.
  Cursor run(Consumer& asker, Start start, Filter filter, std::size_t room) {
    asker.begin({start, std::move(filter)}, now);
    for (Consumer::Step step{};
         (step = asker.advance({now, newest, "silent"}, room)) != Consumer::Step::reply;) {
      if (step == Consumer::Step::log || step == Consumer::Step::match) now += 20ms;
      std::this_thread::yield();
    }
    return asker.finish();
  }

  // The writes and the next cursor's number, or the error.
  std::string ask(Start start, Filter filter = keys(), std::size_t room = 1 << 20) try {
    const Cursor next = run(consumer, start, std::move(filter), room);
    return fmt::format("{}-> {}", describe(desk.output.bytes()), next.sequence.value);
  } catch (const Error& error) {
    return error.what();
  }

  TestLog log{2 << 20};
  Desk desk{log.service, [] {}};
  Consumer consumer{desk};
  Instant now;
  std::optional<Sequence> newest = Sequence{};
};

TEST_F(Feed, GivesOnlyAcknowledgedWritesAndOnlyTheirMatchingChanges) {
  log.write({{"a1", "b", "a2"}, {"b"}, {}, {"a3"}});
  log.acknowledge();
  log.write({{"a4"}});
  EXPECT_EQ(ask(at(0), keys({"a"})), "1 a1=v a2=v; 4 a3=v; -> 4");
  EXPECT_EQ(ask(at(1)), "2 b=v; 4 a3=v; -> 4");
  EXPECT_EQ(ask(at(0), keys({"c"})), "-> 4");
  EXPECT_THAT(ask(at(5)), StartsWith("BEHIND"));
  log.acknowledge();
  EXPECT_EQ(ask(Request::Next{}), "-> 5");
}

TEST_F(Feed, ComparesAllOfAPrefix) {
  using namespace std::string_literals;
  log.write({{"0123456789abcdef-x"}, {"0123456789abcdef-y"}, {"0123456789abcdef"}, {"k"}, {""}});
  log.acknowledge();
  EXPECT_EQ(ask(at(0), keys({"0123456789abcdef-y", "k\0"s})), "2 0123456789abcdef-y=v; -> 5");
  EXPECT_EQ(ask(at(3), keys({"k", ""})), "4 k=v; 5 =v; -> 5");
}

TEST_F(Feed, AFullReplyEndsBetweenWrites) {
  log.write({{"a", "b", "c"}, {}, {"d"}});
  log.acknowledge();
  EXPECT_EQ(ask(at(0), keys(), 1), "1 a=v b=v c=v; -> 2");
  EXPECT_EQ(ask(Request::Next{}, keys(), 1), "3 d=v; -> 3");
}

TEST_F(Feed, ShowsOnlyTheStartOfAnImportsMarkerToOtherPrefixes) {
  log.write({{"tidecast:import", "tidecast:important"}}, "loading rows=7");
  log.acknowledge();
  EXPECT_EQ(ask(at(0), keys({"a"})), "-> 1");
  EXPECT_EQ(ask(at(0), {{"a"}, true}), "1 tidecast:import=loading ; -> 1");
}

TEST_F(Feed, RefusesDiscardedNumbersAndOtherBooks) {
  log.write({{"a"}});
  log.acknowledge();
  log.open_epoch(10);
  EXPECT_THAT(ask(at(2), keys({"quiet"})), StartsWith("BEHIND"));
  log.write({{"b"}});
  log.acknowledge();
  EXPECT_THAT(ask(Request::Next{}, keys({"quiet"})), StartsWith("DISCARDED 1 "));
  EXPECT_THAT(ask(Request::Next{}), StartsWith("DISCARDED 1 "));
  EXPECT_THAT(ask(at(10), Filter::raw()), StartsWith("DISCARDED 1 "));
  EXPECT_EQ(ask(at(1)), "12 b=v; -> 12");
  EXPECT_EQ(ask(at(11)), "12 b=v; -> 12");
  EXPECT_THAT(ask(Cursor{{7}, {12}}), StartsWith("OTHERBOOK 000000000000b00c"));
  EXPECT_THAT(ask(Request::Next{}), StartsWith("OTHERBOOK"));
}

TEST_F(Feed, AStaleNodeGivesWhatItHasAndThenSaysSo) {
  log.write({{"a"}});
  log.acknowledge();
  newest.reset();
  EXPECT_EQ(ask(at(0), keys({"quiet"})), "-> 1");
  EXPECT_EQ(ask(Request::Next{}), "STALE silent 0");
  EXPECT_EQ(ask(Request::Now{}), "STALE silent 0");
  EXPECT_THAT(ask(Request::Next{}), StartsWith("ERR NEXT"));
}

TEST_F(Feed, RawRecordsComeOnceWithThoseThatUseNoNumber) {
  log.write({{"a"}, {"b"}});
  log.add(log::RecordKind::mark, {}, 0);
  log.open_epoch(0);
  log.write({{"c"}});
  log.acknowledge();
  std::string given;
  for (int turn = 0; turn < 6; ++turn) {
    run(consumer, turn == 0 ? Start(at(0)) : Request::Next{}, Filter::raw(), 1);
    given += to_text(desk.output.bytes());
  }
  EXPECT_EQ(given, to_text(log.ring.range({}, log.end.position)));
}

TEST_F(Feed, ARingThatHasRestartedGivesNothingFromBefore) {
  log.write({{"a"}});
  log.acknowledge();
  log.ring.restart_at({});  // As a replica's does when it asks for a snapshot.
  EXPECT_EQ(ask(at(0)), "STALE loading 0");
  log.end = {{5000}, {70}};
  log.ring.restart_at(log.end.position);
  log.acknowledge();
  EXPECT_THAT(ask(at(0)), StartsWith("GONE 71 "));
  EXPECT_EQ(ask(at(70)), "-> 70");
  log.write({{"b"}});
  log.acknowledge();
  EXPECT_EQ(ask(Request::Next{}), "71 b=v; -> 71");
}

TEST_F(Feed, NoFormGivesTheChangesOfAWriteThatWasLeftOut) {
  log.write({{"a"}, {"misfit"}, {"c"}});
  log.service.source().set_left_out({Sequence{2}});
  log.acknowledge();
  EXPECT_EQ(ask(at(0)), "1 a=v; 3 c=v; -> 3");
  EXPECT_EQ(ask(at(0), keys(), 1), "1 a=v; -> 2");
  EXPECT_EQ(ask(Request::Next{}), "3 c=v; -> 3");
  EXPECT_EQ(run(consumer, at(1), Filter::raw(), 1000), at(3));
  EXPECT_EQ(to_text(desk.output.bytes()).find("misfit"), std::string_view::npos);
}

TEST_F(Feed, NoCursorCrossesMisfitsThatMayHaveBeenForgotten) {
  log.write(std::vector<std::vector<std::string_view>>(writes::kMostLeftOut + 3, {"k"}));
  std::set<Sequence> left_out;
  while (left_out.size() < writes::kMostLeftOut) left_out.insert(Sequence{3 + left_out.size()});
  log.service.source().set_left_out(left_out);
  log.acknowledge();
  EXPECT_THAT(ask(at(1)), StartsWith("GONE 4 "));
  EXPECT_EQ(ask(at(3)), "8195 k=v; -> 8195");
}

TEST_F(Feed, FindsTheFirstOccurrenceOfATimeThoughALaterPrimarysClockIsBehind) {
  const std::string value(5000, 'v');
  for (std::int64_t write = 1; write <= 100; ++write) log.write({{"k"}}, value, 1000 + write);
  log.open_epoch(0, 500);
  for (std::int64_t write = 101; write <= 400; ++write) log.write({{"k"}}, value, 500 + 2 * write);
  log.acknowledge();
  const auto first_at = [&](std::int64_t time) { return run(consumer, Request::Time{time}, keys(), 1); };
  EXPECT_EQ(first_at(0), at(1));
  EXPECT_EQ(first_at(1095), at(95));
  EXPECT_EQ(first_at(1299), at(400));
  EXPECT_EQ(ask(Request::Time{2000}), "-> 400");

  for (int more = 0; more < 50; ++more) log.write({{"k"}}, value, 2000);
  log.acknowledge();
  EXPECT_THAT(ask(Request::Time{1001}), StartsWith("GONE"));
}

TEST_F(Feed, ConsumersOfARingThatIsBeingOverwrittenGetEachWriteOrGone) {
  const auto value_of = [](std::uint64_t number) {
    return std::string(number * 37 % 3000, 'a' + number % 26);
  };
  std::atomic<std::uint64_t> written = 0, allowed = 0;
  log.acknowledge();
  const std::jthread node([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) {
      for (; written < allowed; ++written) {
        log.write({{"k"}}, value_of(written + 1));
        log.acknowledge();
      }
    }
  });
  Random random(1);
  std::list<std::pair<Consumer, std::uint64_t>> consumers;
  while (consumers.size() < 4) consumers.emplace_back(desk, 0);
  for (int gone = 0, given = 0; gone < 20 || given < 2000;) {
    allowed = written + random.below(random.chance(0.1) ? 2000 : 50);
    for (auto& [each, last] : consumers) {
      try {
        const Cursor next = run(each, at(last), keys(), 1 + random.below(600'000));
        std::string expected;
        for (; last < next.sequence.value; ++last, ++given)
          expected += fmt::format("{} k={}; ", last + 1, value_of(last + 1));
        ASSERT_TRUE(describe(desk.output.bytes()) == expected) << last;
      } catch (const Error& error) {
        ASSERT_THAT(error.what(), StartsWith("GONE"));
        last = written;
        ++gone;
      }
    }
  }
}

// K2143. With little memory, passes drop their slower consumers.
TEST(Convoy, ACrowdThatIsBehindGetsItsOwnChangesForAFewScansOfTheLog) {
  constexpr std::size_t kCrowd = 200;
  struct Member {
    Member(Desk& desk, std::string wanted, std::uint64_t start)
        : consumer(desk), prefix(std::move(wanted)), cursor(start) {}

    Consumer consumer;
    std::string prefix;
    std::uint64_t cursor;
    std::string given, expected;
  };
  for (const bool has_memory : {true, false}) {
    TestLog log(64 << 20);
    Desk desk(log.service, [] {}, has_memory ? Sorter::Limits{} : Sorter::Limits{1024, 8192, 0, 8192});
    Random random(1);
    std::deque<Member> crowd;
    while (crowd.size() < kCrowd)
      crowd.emplace_back(desk, fmt::format("m{}:", crowd.size() % 150), random.below(1500));
    log.open_epoch(0);
    std::set<Sequence> misfits;
    const std::string filler(4000, 'f');
    while (log.end.sequence.value < 6000) {
      const std::string prefix = fmt::format("m{}:", random.below(150));
      log.write({{"other"}}, filler);
      log.write({{prefix}});
      const std::uint64_t number = log.end.sequence.value;
      const bool is_misfit = random.chance(0.01);
      if (is_misfit) misfits.insert(log.end.sequence);
      for (Member& each : crowd) {
        if (each.prefix == prefix && number > each.cursor && !is_misfit)
          each.expected += fmt::format("{} {}=v; ", number, prefix);
      }
    }
    log.service.source().set_left_out(misfits);
    log.acknowledge();

    Instant now;
    const auto is_behind = [&](const Member& each) { return each.cursor < log.end.sequence.value; };
    for (std::uint64_t read = 0; std::ranges::any_of(crowd, is_behind); std::this_thread::yield()) {
      // Time passes with the loader's work, so the machine's speed decides nothing.
      if (const std::uint64_t total = log.service.counters().history_bytes; total > read)
        now += std::chrono::nanoseconds(total - std::exchange(read, total));
      for (Member& each : crowd) {
        if (!is_behind(each)) continue;
        if (!each.consumer.has_request()) each.consumer.begin({at(each.cursor), keys({each.prefix})}, now);
        if (each.consumer.advance({now, log.end.sequence}, 512 << 10) != Consumer::Step::reply) continue;
        each.cursor = each.consumer.finish().sequence.value;
        each.given += describe(desk.output.bytes());
      }
    }
    for (const Member& each : crowd) EXPECT_EQ(each.given, each.expected);
    // By themselves they take 170 scans.
    if (has_memory) {
      EXPECT_LT(log.service.counters().history_bytes, 30 * log.end.position.value);
    }
  }
}

TEST(Loader, ServesThoseNearestToTheTailFirstButStarvesNobodyAndHoldsFewPages) {
  struct Shelf : Loader::Shelf {
    Delivery fetch(const Order& order) override {
      if (served.empty()) {
        has_begun.count_down();
        all_have_asked.wait();
      }
      served.push_back(order.place.after.value);
      return {};
    }
    std::latch has_begun{1}, all_have_asked{1};
    std::vector<std::uint64_t> served;
  };
  auto owned = std::make_unique<Shelf>();
  Shelf& shelf = *owned;
  Loader loader(std::move(owned), {});
  std::atomic<int> delivered = 0;
  std::list<Loader::Ticket> tickets;
  for (std::uint64_t number = 0; number < 20; ++number) {
    tickets.emplace_back(loader, Order{{{number}}}, [&] { ++delivered; });
    shelf.has_begun.wait();
  }
  shelf.all_have_asked.count_down();
  while (delivered < 8) std::this_thread::yield();
  std::this_thread::sleep_for(20ms);
  EXPECT_THAT(shelf.served, testing::ElementsAre(0, 19, 18, 1, 17, 16, 15, 2));
}

TEST_F(Feed, GivesTheTimeOfEachCursorAndRefusesItWithAnother) {
  const auto ask_timed = [&](Consumer& asker, Start start, const Filter& filter, std::int64_t unix_us) {
    asker.begin({start, filter, {}, unix_us}, now);
    for (Consumer::Step step{};
         (step = asker.advance({now, newest, "silent"}, 1)) != Consumer::Step::reply;) {
      if (step == Consumer::Step::log || step == Consumer::Step::match) now += 20ms;
      std::this_thread::yield();
    }
    const std::int64_t time = asker.unix_us().value();
    return std::pair(asker.finish().sequence.value, time);
  };
  const auto time_of = [](std::uint64_t number) { return static_cast<std::int64_t>(100 + (number + 1) / 2); };
  std::uint64_t written = 0;
  log.acknowledge();
  newest = Sequence{};
  for (const Filter& filter : {keys(), keys({"a"}), keys({"none"}), Filter::raw()}) {
    Consumer follower(desk);
    std::uint64_t reached = ask_timed(follower, at(written), filter, 0).first;
    const std::uint64_t first = written + 1;
    for (int record = 0; record < 3; ++record) {
      log.write({{"a", "a2"}, {record == 1 ? "b" : "a"}}, "v", 1000 * time_of(written += 2));
      log.add(log::RecordKind::mark, {}, 0, 999'000);
    }
    log.acknowledge();
    newest = Sequence{written};
    while (reached < written) {
      const auto [number, time] = ask_timed(follower, Request::Next{}, filter, 0);
      EXPECT_EQ(time, time_of(reached = number));
    }
    for (std::uint64_t number = first; number <= written; ++number) {
      EXPECT_NO_THROW(ask_timed(consumer, at(number), filter, time_of(number)));
      EXPECT_THAT([&] { ask_timed(consumer, at(number), filter, 7); },
                  testing::ThrowsMessage<Error>(StartsWith("OTHERHISTORY")));
    }
  }
}

}  // namespace
}  // namespace tidecast::feed
