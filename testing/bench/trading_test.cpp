// Feeds the checker of the `trading` workload from a model of a store, honest and then wrong.
#include <gmock/gmock.h>

#include <map>

#include "bench/final_check.hpp"
#include "bench/ledger.hpp"
#include "bench/read_check.hpp"
#include "bench/risk_checks.hpp"
#include "bench/schedule.hpp"

namespace tidecast::bench {
namespace {

using testing::IsEmpty;
using Verb = TradingDay::Verb;

constexpr std::uint64_t kWrites = 10'000;  // More than two periods.

class Trading : public testing::Test {
 protected:
  Trading() {
    for (KeyNumber key = 0; key < plan.shape().keys; ++key)
      if (day.starts_present(key)) state[key] = record.make(key, {});
    for (std::uint64_t write = 1; write <= kWrites; ++write)
      ledger.add({lane_of(write), 1, index_of(write), {write}, Instant(write * 1us)});
    ledger.close();
  }

  static std::uint32_t lane_of(std::uint64_t write) { return (write - 1) % 2; }
  static std::uint64_t index_of(std::uint64_t write) { return (write + 1) / 2; }
  std::span<const TradingDay::Leg> legs_of(std::uint64_t write) const {
    return day.write(lane_of(write), index_of(write));
  }

  void apply(const TradingDay::Leg& leg, std::uint64_t index) {
    const KeyNumber key = TradingDay::stored_under(leg.key);
    if (leg.verb == Verb::put) state[key] = record.make(key, {index, index, index});
    if (leg.verb == Verb::remove) state.erase(key);
    if (leg.verb != Verb::add && leg.verb != Verb::patch) return;
    auto* field = reinterpret_cast<std::byte*>(&state.at(key)[TradingRecord::stamp_offset(leg.key)]);
    const std::int64_t delta = TradingRecord::stamp(index) - TradingRecord::stamp(day.previous(leg, index));
    store_at(field, load<std::int64_t>(field) + delta);
    if (leg.verb == Verb::patch) std::ranges::copy(to_bytes(record.make_patch(key, index)), field);
  }

  std::optional<std::string_view> value(KeyNumber key) const {
    return state.contains(key) ? std::optional<std::string_view>(state.at(key)) : std::nullopt;
  }

  // How many wrong answers the checker finds in a read of the state that claims to follow `write`.
  std::uint64_t wrong_in(std::uint64_t write, std::span<const KeyNumber> keys) {
    const std::uint64_t before = findings.count();
    std::vector<std::optional<std::string_view>> values;
    for (const KeyNumber key : keys) values.push_back(value(key));
    check.served(0, Instant(write * 1us), {write}, keys, values);
    check.flush();
    claims.drain([&](const Claim& claim) { ledger.judge(claim); });
    return findings.count() - before;
  }

  const Plan plan{{.workload = Workload::trading, .keys = 2000, .lanes = 2}};
  const TradingDay& day = *plan.day();
  TradingRecord record;
  std::map<KeyNumber, std::string> state;
  Findings findings;
  Ledger ledger{2, 1ms, findings};
  Channel<Claim> claims;
  ReadCheck check{plan, 1, claims, findings};
};

TEST_F(Trading, AcceptsEveryTrueAnswerAndEndsAsReplayed) {
  RiskChecks checks(plan, 1);
  for (std::uint64_t write = 1; write <= kWrites; ++write) {
    for (const TradingDay::Leg& leg : legs_of(write)) apply(leg, index_of(write));
    wrong_in(write, checks.next().keys());
  }
  EXPECT_THAT(findings.first(), IsEmpty());
  const std::vector<std::int64_t> last = replay(plan, std::vector{kWrites / 2, kWrites / 2});
  for (KeyNumber key = 0; key < last.size(); ++key)
    if (TradingDay::stored_under(key) == key) {
      ASSERT_EQ(value(key), record.make_final(day, key, last)) << key;
    }
}

TEST_F(Trading, CatchesTheLastClauseOfAnyWriteLeftOut) {
  for (std::uint64_t write = 1; write <= kWrites; ++write) {
    const std::span<const TradingDay::Leg> legs = legs_of(write);
    for (const TradingDay::Leg& leg : legs.first(legs.size() - 1)) apply(leg, index_of(write));
    const KeyNumber last = TradingDay::stored_under(legs.back().key);
    const std::optional<std::string> before(value(last));
    const bool shows = value(last) || (legs.size() > 1 && legs.front().verb == Verb::put);
    const std::uint64_t wrong =
        wrong_in(write, std::vector{TradingDay::stored_under(legs.front().key), last});
    apply(legs.back(), index_of(write));
    if (shows) {
      ASSERT_EQ(wrong > 0, value(last) != before) << write;
    }
  }
}

TEST_F(Trading, CatchesAMissingAccountAndAnyDamagedByte) {
  for (const KeyNumber key : {0, 100}) {
    for (char& byte : state[key]) {
      byte ^= 1;
      ASSERT_GT(wrong_in(0, std::vector{key}), 0) << &byte - state[key].data();
      byte ^= 1;
    }
    state.erase(key);
    EXPECT_GT(wrong_in(0, std::vector{key}), 0);
  }
}

TEST(TradingDay, IsAsHeavyAsDocumentedAndReachesEveryBook) {
  const TradingDay day({.workload = Workload::trading, .keys = 2'100'000, .lanes = kMaxLanes});
  EXPECT_GE(day.averages().changes, 2.8);
  EXPECT_GE(day.averages().value_bytes, 110);
  const std::vector<std::int64_t> last = day.last_writes(std::vector<std::uint64_t>(kMaxLanes, 1 << 20));
  EXPECT_LT(std::ranges::count(last, 0), last.size() / 100);
  for (KeyNumber key = 0; key < last.size(); key += 101) {
    if (last[key] == 0) continue;
    const std::uint64_t next = day.next(*day.find(key, last[key]), last[key]);
    ASSERT_GT(next, 1 << 20);
    ASSERT_EQ(day.previous(*day.find(key, next), next), last[key]);
    ASSERT_EQ(day.previous(*day.find(key, day.first_write(key)), day.first_write(key)), 0);
  }
}

TEST(Schedule, WritesPauseAndKeepTheirMeanRate) {
  const Schedule schedule(Instant(1h), false, 100ms);
  const Instant burst = schedule.measured().from + Schedule::kBurst;
  EXPECT_EQ(schedule.writes_due_by(burst, 1e6), schedule.due_by(burst, 1e6));
  EXPECT_EQ(schedule.writes_due_by(burst + 99ms, 1e6), schedule.due_by(burst, 1e6));
  for (std::uint64_t write = 1; write < 2'000'000; write += 997) {
    ASSERT_EQ(schedule.writes_due_by(schedule.time_of_write(write, 1e6) + 5ns, 1e6), write);
    ASSERT_EQ(schedule.writes_due_by(schedule.time_of_write(write, 1e6) - 5ns, 1e6), write - 1);
  }
}

}  // namespace
}  // namespace tidecast::bench
