#include "log/epochs.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace tidecast::log {
namespace {

// Asks as a follower would.
Shared compare(const Epochs& own, Position end, const Epochs& primary) {
  Outline outline(primary.entries().back().epoch);
  for (;;) {
    const Excerpt excerpt = primary.excerpt(outline.question());
    EXPECT_LE(excerpt.starts.size(), History::kMost);
    outline.add(excerpt);
    if (const auto shared = outline.compare(own.entries(), end)) return *shared;
  }
}

Epochs from(std::span<const EpochStart> starts) {
  Epochs epochs({});
  for (const EpochStart& start : starts) epochs.push(start, {});
  return epochs;
}

// Two logs share some epochs. Then they take turns to win elections that the other does not hear of.
struct Fork {
  explicit Fork(Random& random) {
    Epoch epoch;
    const auto open = [&](std::vector<EpochStart>& starts, Position& end) {
      epoch = epoch + 1 + random.below(3);
      starts.push_back({epoch, end, random.next()});
      end = end + 1 + random.below(1000);
    };
    for (common = 1 + random.below(200); own.size() < common;) open(own, parts);
    theirs = own;
    own_end = parts;
    Position their_end = parts;
    (random.below(2) ? own_end : their_end) = parts + random.below(1000);
    const std::uint64_t share = random.below(5);
    for (std::uint64_t left = random.below(400); left > 0; left--)
      random.below(4) < share ? open(own, own_end) : open(theirs, their_end);
    open(theirs, their_end);
  }

  std::vector<EpochStart> own, theirs;
  std::size_t common = 0;
  Position parts, own_end;
};

TEST(Epochs, ShowExactlyWhereTwoLogsPartHoweverManyFollow) {
  Random random(1);
  for (int run = 0; run < 500; run++) {
    const Fork fork(random);
    EXPECT_EQ(compare(from(fork.own), fork.own_end, from(fork.theirs)), (Shared{fork.parts, true})) << run;
  }
}

TEST(Epochs, ThatAreForgottenNeverMakeTwoLogsSeemToShareLess) {
  Random random(2);
  for (int run = 0; run < 500; run++) {
    const Fork fork(random);
    const std::size_t own_from = random.below(fork.own.size()), their_from = random.below(fork.theirs.size());
    const Shared shared = compare(from(std::span(fork.own).subspan(own_from)), fork.own_end,
                                  from(std::span(fork.theirs).subspan(their_from)));
    EXPECT_EQ(shared.is_exact, std::max(own_from, their_from) < fork.common) << run;
    EXPECT_GE(shared.most, fork.parts) << run;
    if (shared.is_exact) {
      EXPECT_EQ(shared.most, fork.parts) << run;
    } else {
      EXPECT_LE(shared.most, std::max(fork.own[own_from].position, fork.theirs[their_from].position)) << run;
    }
  }
}

TEST(Epochs, AreForgottenOnlyOnceApplied) {
  constexpr std::uint64_t kMany = 400'000;
  Epochs waiting({}), applied({});
  for (std::uint64_t epoch = 1; epoch <= kMany; epoch++) {
    waiting.push({{epoch}, {epoch}}, {2});
    applied.push({{epoch}, {epoch}}, {epoch});
  }
  EXPECT_EQ(waiting.entries().size(), kMany);
  EXPECT_LT(applied.entries().size(), kMany / 2);
  EXPECT_GT(applied.entries().size(), History::kMost);
}

}  // namespace
}  // namespace tidecast::log
