#include "fault/injector.hpp"

#include <gtest/gtest.h>

#include "frame/header.hpp"

namespace tidecast::fault {
namespace {

using frame::Kind;
constexpr frame::Mac kOneNode{2, 0, 0, 0, 0, 1};

Buffer make_frame(Kind kind, frame::Mac destination = frame::kBroadcast) {
  Buffer bytes(100);
  store_at(bytes.data(), frame::Header{.destination = destination, .kind = kind});
  return bytes;
}

NodeSet only(NodeId node) { return NodeSet().set(node); }

Fate pass(Injector& injector, NodeId from, NodeId to, const Buffer& frame = make_frame(Kind::data),
          bool may_start_burst = true) {
  injector.arrive(frame, from, may_start_burst);
  return injector.fate(to);
}

TEST(Injector, ANarrowPathLosesOnlyLargerFrames) {
  Injector injector;
  injector.apply(Rule{.to = only(1), .mtu = 85});
  injector.apply(Rule{.to = only(2), .mtu = 86});
  EXPECT_EQ(pass(injector, 0, 1).copies, 0);
  EXPECT_EQ(pass(injector, 0, 2).copies, 1);
}

TEST(Injector, EachFaultStrikesAtItsRate) {
  Injector injector(1);
  injector.apply(Rule{.drop = 0.2, .duplicate = 0.1, .reorder = 0.3, .corrupt = 0.05, .delay = 1ms});
  double passed = 0, doubled = 0, reordered = 0, corrupted = 0;
  constexpr int kFrames = 50'000;
  for (int i = 0; i < kFrames; ++i) {
    const Fate fate = pass(injector, 0, 1);
    if (fate.copies == 0) continue;
    ASSERT_GE(fate.delays[0], 1ms);
    ASSERT_LE(fate.delays[0], 1200us);
    passed += 1;
    doubled += fate.copies == 2;
    reordered += fate.delays[0] > 1ms;
    corrupted += fate.flipped_bit.has_value();
  }
  EXPECT_NEAR(passed / kFrames, 0.8, 0.01);
  EXPECT_NEAR(doubled / passed, 0.1, 0.01);
  EXPECT_NEAR(reordered / passed, 0.3, 0.01);
  EXPECT_NEAR(corrupted / passed, 0.05, 0.01);
}

TEST(Injector, CorruptionSparesTheEthernetHeader) {
  Injector injector;
  injector.apply(Rule{.corrupt = 1});
  const Buffer whole = make_frame(Kind::data);
  for (int i = 0; i < 2000; ++i) {
    Buffer copy = whole;
    pass(injector, 0, 1).damage(copy);
    ASSERT_NE(copy, whole);
    ASSERT_TRUE(std::equal(copy.begin(), copy.begin() + frame::kEthernetHeaderBytes, whole.begin()));
  }
}

TEST(Injector, ASeedRepeatsAndStreamsDiffer) {
  const auto draws = [](std::uint64_t first_seed, std::uint64_t stream) {
    Injector injector(first_seed, stream);
    injector.apply(Rule{.drop = 0.5, .seed = 7});
    std::vector<int> copies(64);
    for (int& each : copies) each = pass(injector, 0, 1).copies;
    return copies;
  };
  EXPECT_EQ(draws(1, 0), draws(2, 0));
  EXPECT_NE(draws(1, 0), draws(1, 1));
}

TEST(Injector, TheLastMatchingRuleDecidesEachKind) {
  Injector injector;
  injector.apply(Rule{.from = only(0), .drop = 1, .delay = 3ms});
  injector.apply(Rule{.to = only(5), .drop = 0});
  EXPECT_EQ(pass(injector, 0, 4).copies, 0);
  EXPECT_EQ(pass(injector, 1, 4).copies, 1);
  EXPECT_EQ(pass(injector, 0, 5).copies, 1);
  EXPECT_EQ(pass(injector, 0, 5).delays[0], 3ms);
}

TEST(Injector, ABurstRunsFromItsFirstDataFrameToItsLast) {
  Injector injector;
  injector.apply(Burst{.to = only(5), .frames = 2});
  const auto copies = [&](const Buffer& frame) { return pass(injector, 0, 5, frame).copies; };
  EXPECT_EQ(pass(injector, 0, 5, make_frame(Kind::data), false).copies, 1);
  EXPECT_EQ(copies(make_frame(Kind::heartbeat)), 1);
  EXPECT_EQ(copies(make_frame(Kind::data)), 0);
  EXPECT_EQ(injector.fate(6).copies, 1);
  EXPECT_EQ(copies(make_frame(Kind::heartbeat)), 0);
  EXPECT_EQ(copies(make_frame(Kind::repair)), 0);
  EXPECT_EQ(copies(make_frame(Kind::repair, kOneNode)), 1);
  EXPECT_EQ(injector.burst_frames_left(), 1);
  EXPECT_EQ(copies(make_frame(Kind::data)), 0);
  EXPECT_TRUE(injector.is_quiet());
  EXPECT_EQ(copies(make_frame(Kind::data)), 1);
}

TEST(Injector, ABurstThatUnseatsThePrimaryEnds) {
  Injector injector;
  injector.apply(Burst{.to = everyone(), .frames = 200});
  injector.apply(Burst{.to = only(5), .frames = 200});
  EXPECT_EQ(pass(injector, 0, 1).copies, 0);
  EXPECT_EQ(pass(injector, 2, 1, make_frame(Kind::vote_request)).copies, 0);
  EXPECT_EQ(pass(injector, 0, 1, make_frame(Kind::vote_request)).copies, 1);
  EXPECT_EQ(pass(injector, 2, 1).copies, 1);
  EXPECT_EQ(injector.fate(5).copies, 0);
}

TEST(Injector, ABurstThatStopsTheWritesEnds) {
  Injector injector;
  injector.apply(Burst{.to = everyone(), .frames = 200});
  for (int data = 0; data < 2; ++data) {
    EXPECT_EQ(pass(injector, 0, 1).copies, 0);
    for (int count = 0; count < Burst::kMostIdleHeartbeats; ++count)
      ASSERT_EQ(pass(injector, 0, 1, make_frame(Kind::heartbeat)).copies, 0);
  }
  EXPECT_EQ(pass(injector, 0, 1, make_frame(Kind::heartbeat)).copies, 1);
}

TEST(Injector, PartitionsAddUpUntilHealed) {
  Injector injector;
  injector.apply(Partition{only(0) | only(1)});
  injector.apply(Partition{only(2), true});
  EXPECT_EQ(pass(injector, 0, 1).copies, 1);
  EXPECT_EQ(pass(injector, 0, 3).copies, 0);
  EXPECT_EQ(pass(injector, 3, 0).copies, 0);
  EXPECT_EQ(pass(injector, 2, 3).copies, 0);
  EXPECT_EQ(pass(injector, 3, 2).copies, 1);
  injector.apply(Heal{});
  EXPECT_TRUE(injector.is_quiet());
  EXPECT_EQ(pass(injector, 0, 3).copies, 1);
}

}  // namespace
}  // namespace tidecast::fault
