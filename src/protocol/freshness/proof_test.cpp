#include "freshness/proof.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace tidecast::freshness {
namespace {

constexpr Instant kStart{1000s};

TEST(Proof, NeedsAClockBoundAndTheMarkedWrites) {
  const Stamper primary(7);
  Proof proof;
  proof.on_mark({primary.at(kStart + 1ms), Position{100}});
  EXPECT_FALSE(proof.advance(Position{100}));
  proof.bound_clock(kStart, primary.at(kStart + 20us));
  EXPECT_FALSE(proof.advance(Position{99}));
  const auto proven = proof.advance(Position{100});
  ASSERT_TRUE(proven);
  EXPECT_LT(*proven, kStart + 980us);
  EXPECT_GT(*proven, kStart + 979us);
}

TEST(Proof, AReplicaThatAlwaysTrailsStillAdvances) {
  const Stamper primary(7);
  Proof proof;
  proof.bound_clock(kStart, primary.at(kStart));
  int advances = 0;
  for (std::uint64_t step = 1; step <= 100; step++) {
    proof.on_mark({primary.at(kStart + step * 10us), Position{step + 3}});
    advances += proof.advance(Position{step}).has_value();
  }
  EXPECT_GE(advances, 30);
}

TEST(Proof, NeverClaimsALaterTimeThanTheTruth) {
  for (std::uint64_t seed = 0; seed < 200; seed++) {
    Random random(seed);
    const Stamper stamper(random.next());
    const double rate = 1 + (random.fraction() - 0.5) * 0.00099;
    const auto stamp = [&](Instant local) {
      return stamper.at(
          Instant(Duration(static_cast<std::int64_t>(local.time_since_epoch().count() * rate))));
    };
    Proof proof;
    Instant now = kStart;
    for (std::uint64_t step = 1; step < 200; step++) {
      now += Duration(random.below(50'000'000));
      if (step == 1 || random.chance(0.1))
        proof.bound_clock(now, stamp(now + Duration(random.below(3'000'000))));
      proof.on_mark({stamp(now), Position{step}});
      ASSERT_LE(proof.advance(Position{step}).value(), now) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace tidecast::freshness
