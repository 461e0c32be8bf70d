// Feeds the checker from a model of a store, first honest and then wrong in each way that it must catch.
#include <gmock/gmock.h>

#include "bench/final_check.hpp"
#include "bench/ledger.hpp"
#include "bench/read_check.hpp"
#include "bench/risk_checks.hpp"

namespace tidecast::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using State = std::vector<std::string>;

constexpr std::uint64_t kWrites = 1500;  // Several periods of each lane.
constexpr std::uint64_t kLoaded = 1000;  // The number before the first write.

class Checker : public testing::TestWithParam<Workload> {
 protected:
  // Applies the writes as a node would, a microsecond apart and with the two lanes alternating.
  Checker() {
    State state;
    for (KeyNumber key = 0; key < plan.shape().keys; ++key)
      state.emplace_back(Record(GetParam(), key, {}).view());
    history.push_back(state);
    for (std::uint64_t write = 1; write <= kWrites; ++write) {
      apply(state, write);
      history.push_back(state);
      ledger.add({lane_of(write), 1, index_of(write), {kLoaded + write}, time_of(write)});
    }
    ledger.close();
  }

  static std::uint32_t lane_of(std::uint64_t write) { return (write - 1) % 2; }
  static std::uint64_t index_of(std::uint64_t write) { return (write + 1) / 2; }
  static Instant time_of(std::uint64_t write) { return Instant(write * 1us); }
  KeyNumber key_of(std::uint64_t write) const { return plan.write(lane_of(write), index_of(write))[0].key; }

  void apply(State& state, std::uint64_t write) const {
    const std::uint64_t index = index_of(write);
    const std::span<const Leg> legs = plan.write(lane_of(write), index);
    for (std::size_t leg = 0; leg < legs.size(); ++leg) {
      const KeyNumber key = legs[leg].key;
      const Field field(key, {index});
      auto* stamp = reinterpret_cast<std::byte*>(&state[key][Field::offset_in(key)]);
      switch (GetParam()) {
        case Workload::fields: std::memcpy(stamp, field.view().data(), field.view().size()); break;
        case Workload::records: state[key] = Record(GetParam(), key, {index}).view(); break;
        default: store_at(stamp, load<std::int64_t>(stamp) + fill_delta(plan, legs, index, leg));
      }
    }
  }

  // The node says that `state` is the one after `write`.
  void read(const State& state, std::uint64_t write, std::vector<KeyNumber> keys, Duration later = 0s) {
    std::vector<std::optional<std::string_view>> values(keys.size());
    for (std::size_t at = 0; at < keys.size(); ++at)
      if (!state[keys[at]].empty()) values[at] = state[keys[at]];
    check.served(0, time_of(write) + later, {kLoaded + write}, keys, values);
  }

  std::vector<std::string> verdict() {
    check.flush();
    claims.drain([&](const Claim& claim) { ledger.judge(claim); });
    return findings.first();
  }

  const Plan plan{{.workload = GetParam(), .keys = 16, .lanes = 2}};
  Findings findings;
  Ledger ledger{2, 1ms, findings};
  Channel<Claim> claims;
  ReadCheck check{plan, 1, claims, findings};
  std::vector<State> history;
};

TEST_P(Checker, AcceptsEveryTrueAnswer) {
  RiskChecks checks(plan, 1);
  for (std::uint64_t write = 0; write <= kWrites; ++write) {
    for (int reads = 0; reads < 5; ++reads) {
      const RiskCheck next = checks.next();
      read(history[write], write, {next.keys().begin(), next.keys().end()}, 1ms);
    }
  }
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_P(Checker, CatchesAValueOneWriteOlderOrNewerThanItsNumber) {
  for (std::uint64_t write = 1; write <= kWrites; ++write) {
    read(history[write], write - 1, {key_of(write)});
    check.flush();
    read(history[write - 1], write, {key_of(write)});
    verdict();
    ASSERT_EQ(findings.count(), 2 * write);
  }
}

TEST_P(Checker, CatchesAReadPastTheStalenessBound) {
  read(history[100], 100, {key_of(100)}, 1002us);
  EXPECT_THAT(verdict(), ElementsAre(StartsWith("stale")));
}

TEST_P(Checker, CatchesAnyDamagedByte) {
  const KeyNumber key = key_of(100);
  for (std::size_t byte = 0; byte < kRecordBytes; ++byte) {
    const bool in_balance = byte >= Field::offset_in(key) + 5 && byte < Field::offset_in(key) + 8;
    if (GetParam() == Workload::fills && in_balance) continue;  // The replay checks balances.
    State state = history[100];
    state[key][byte] ^= 1;
    const std::uint64_t before = findings.count();
    read(state, 100, {key});
    verdict();
    ASSERT_GT(findings.count(), before) << byte;
  }
}

TEST_P(Checker, CatchesAMissingKey) {
  history[100][3].clear();
  read(history[100], 100, {3});
  EXPECT_THAT(verdict(), ElementsAre(StartsWith("lost")));
}

TEST_P(Checker, CatchesANumberThatFalls) {
  read(history[100], 100, {key_of(100)});
  read(history[99], 99, {key_of(99)});
  EXPECT_THAT(verdict(), ElementsAre(StartsWith("reordered")));
}

TEST_P(Checker, CatchesAcknowledgementsOutOfOrder) {
  ledger.add({0, 1, kWrites / 2 + 1, {kLoaded + 5}, time_of(kWrites)});
  EXPECT_THAT(verdict(), ElementsAre(StartsWith("reordered")));
}

TEST_P(Checker, CatchesASkippedWriteWithoutSeeingAnyAcknowledgement) {
  std::uint64_t skipped = 100;
  while (history[skipped][key_of(skipped)] != history[skipped + 2][key_of(skipped)]) ++skipped;
  State state = history[skipped - 1];
  apply(state, skipped + 2);
  read(state, skipped + 2, {key_of(skipped), key_of(skipped + 2)});
  check.flush();
  claims.drain([&](const Claim& claim) { Ledger(0, 1ms, findings).judge(claim); });
  EXPECT_THAT(findings.first(), ElementsAre(StartsWith("torn or lost")));
}

TEST_P(Checker, ReplayGivesTheTrueStateAndFillsBalance) {
  for (std::uint64_t write = 0; write <= kWrites; write += 10) {
    const std::vector<std::int64_t> stamps = replay(plan, std::vector{write / 2, write / 2});
    std::int64_t total = 0;
    for (KeyNumber key = 0; key < stamps.size(); ++key) {
      ASSERT_EQ(history[write][key], Record(GetParam(), key, Stamp::unpack(stamps[key])).view());
      total += Stamp::unpack(stamps[key]).balance;
    }
    EXPECT_EQ(total, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(, Checker, testing::Values(Workload::fields, Workload::records, Workload::fills));

class FillChecker : public Checker {};

TEST_P(FillChecker, CatchesHalfAFill) {
  const std::span<const Leg> legs = plan.write(lane_of(100), index_of(100));
  history[100][legs[1].key] = history[99][legs[1].key];
  read(history[100], 100, {legs[0].key, legs[1].key});
  EXPECT_THAT(verdict(), ElementsAre(StartsWith("torn")));
}

TEST_P(FillChecker, CatchesAFillBookedTwice) {
  apply(history[100], 100);
  read(history[100], 100, {key_of(100)});
  EXPECT_THAT(verdict(), testing::SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(, FillChecker, testing::Values(Workload::fills));

}  // namespace
}  // namespace tidecast::bench
