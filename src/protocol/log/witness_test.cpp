#include "log/witness.hpp"

#include <gtest/gtest.h>

namespace tidecast::log {
namespace {

using enum Witness::Finding;

// A log of openings, as a voter that has just restarted knows it.
struct Line {
  // `cold` changes the roster.
  Line then(bool cold, std::size_t times = 1) const {
    static std::uint64_t tags = 0;
    Line line = *this;
    for (Point& end = line.end; times > 0; --times) {
      ++tags;
      const Opening opening{tags, cold ? Roster{Incarnation{tags}} : end.roster};
      end.advance({{.size = kOpeningBytes,
                    .kind = RecordKind::opening,
                    .epoch = end.epoch.next(),
                    .previous_epoch = end.epoch},
                   bytes_of(opening)});
    }
    return line;
  }
  Line with_bytes(std::uint64_t bytes) const {
    Line line = *this;
    line.end.position = end.position + bytes;
    return line;
  }
  Witness witness() const { return {{1}, end.history.entries().back(), end.position, end.cold_start.tag}; }

  Point end;
};

constexpr bool kCold = true, kWarm = false;
constexpr std::size_t kLong = 2 * History::kMost;

std::optional<Witness::Finding> judge(const Witness& witness, const Line& primary, bool is_asked = true) {
  Outline outline(primary.end.epoch);
  outline.add({primary.end.history.entries(), true});
  return witness.judge(outline, EraAnswer::of(primary.end, is_asked ? witness.era : 0));
}

const Line kCopy = Line{}.then(kCold).then(kWarm);

TEST(Witness, FindsItsMarkInEveryLogThatGoesOnFromIt) {
  const Line own = kCopy.with_bytes(100);
  for (const Line& primary : {own, own.then(kCold), own.then(kWarm, kLong), own.then(kCold, kLong),
                              own.then(kWarm, kLong).then(kCold).then(kWarm, kLong).then(kCold)})
    EXPECT_EQ(judge(own.witness(), primary), holds);
  EXPECT_EQ(judge({}, own), holds);
}

TEST(Witness, MissesItsMarkInEveryLogThatStartedColdFromAnOlderCopy) {
  const Line rolled_back = kCopy.then(kCold).with_bytes(10'000);
  for (const Line& own : {kCopy.with_bytes(1), kCopy.then(kWarm), kCopy.then(kCold), kCopy.then(kCold, 3)}) {
    for (const Line& primary : {rolled_back, rolled_back.then(kWarm, kLong), rolled_back.then(kCold, kLong),
                                rolled_back.then(kWarm, kLong).then(kCold)})
      EXPECT_EQ(judge(own.witness(), primary), lacks);
  }
}

TEST(Witness, IsNotMisledByADeposedPrimarysLongerLog) {
  const Line primary = kCopy.with_bytes(10'000).then(kCold).then(kWarm, kLong).then(kCold);
  EXPECT_EQ(judge(kCopy.then(kWarm).witness(), primary), lacks);
}

TEST(Witness, WaitsForAnAnswerAboutItsOwnEra) {
  EXPECT_EQ(judge(kCopy.witness(), kCopy.then(kCold, kLong), false), std::nullopt);
}

TEST(Witness, GivesNoVerdictOnceItsEraIsForgotten) {
  EXPECT_EQ(judge(kCopy.witness(), kCopy.then(kCold, Eras::kMost)), holds);
  EXPECT_EQ(judge(kCopy.witness(), kCopy.then(kCold, Eras::kMost + 1)), cannot_tell);
}

}  // namespace
}  // namespace tidecast::log
