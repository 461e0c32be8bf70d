#include "bench/lags.hpp"

#include <gmock/gmock.h>

#include <map>

namespace tidecast::bench {
namespace {

Instant at(int microseconds) { return Instant(microseconds * 1us); }

// Write 10 is due at 0 us, numbered at 20 us, and appears on the primary between 30 and 33 us.
class LagsOfOneWrite : public testing::Test {
 protected:
  LagsOfOneWrite() {
    lags.add_note(0, {{9}, at(5)});
    lags.add_note(0, {{12}, at(20)});
    lags.add_sample({10}, at(0));
    lags.add_sighting({0, {12}, at(30), at(33)});
    lags.add_sighting({1, {9}, at(10), at(15)});
    lags.add_sighting({1, {12}, at(40), at(45)});
  }

  std::map<std::size_t, Duration> from_apply;
  std::optional<Duration> slowest_from_sequence;
  Findings findings;
  Lags lags{
      std::vector<std::size_t>{0, 1, 2},
      1ms,
      findings,
      {[this](const Sample& sample, std::size_t node, Instant served) {
         from_apply[node] = served - sample.applied;
       },
       [this](const Sample& sample, Instant served) { slowest_from_sequence = served - sample.sequenced; }}};
};

TEST_F(LagsOfOneWrite, DoubtLengthensTheLagAndTheSlowestWaitsForAll) {
  lags.advance();
  EXPECT_THAT(from_apply, testing::ElementsAre(std::pair(1, 15us)));
  EXPECT_FALSE(slowest_from_sequence);
  lags.add_sighting({2, {500}, at(25), at(300'000)});
  EXPECT_EQ(lags.finish(at(400'000)), 0);
  EXPECT_EQ(slowest_from_sequence, 299'980us);
  EXPECT_EQ(findings.count(), 0);
}

TEST_F(LagsOfOneWrite, AReplicaThatNeverServesCountsUntilTheEnd) {
  EXPECT_EQ(lags.finish(at(5030)), 1);
  EXPECT_EQ(from_apply[2], 5ms);
}

TEST_F(LagsOfOneWrite, ServingWithoutItPastTheBoundIsAWrongAnswer) {
  lags.add_sighting({2, {12}, at(1034), at(1040)});
  lags.advance();
  EXPECT_THAT(findings.first(), testing::ElementsAre(testing::StartsWith("stale: node 2")));
}

}  // namespace
}  // namespace tidecast::bench
