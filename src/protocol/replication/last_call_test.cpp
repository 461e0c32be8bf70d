#include "replication/last_call.hpp"

#include <gtest/gtest.h>

namespace tidecast::replication {
namespace {

using election::Call;

TEST(LastCall, FindsALossOnlyFromFiveVotesThatFollowTheObjection) {
  const log::Point end{.position = {100}, .epoch = {2}};
  const auto request = [&](std::uint32_t round) {
    return election::VoteRequest{{3}, end.epoch, end.position, round};
  };
  const Instant now(1s);
  LastCall call(100ms);
  EXPECT_EQ(call.make(now, request(1), false), Call::none);
  EXPECT_EQ(call.make(now, request(1), true), Call::last);
  EXPECT_FALSE(call.has_passed(now + 99ms, end));
  EXPECT_TRUE(call.has_passed(now + 100ms, end));

  call.on_objection({end.epoch, end.position + 1});
  EXPECT_FALSE(call.has_passed(now + 1h, end));
  EXPECT_EQ(call.make(now, request(1), true), Call::none);
  EXPECT_EQ(call.make(now, request(2), false), Call::none);
  EXPECT_FALSE(call.has_found_loss(end));
  EXPECT_EQ(call.make(now, request(2), true), Call::refused);
  EXPECT_TRUE(call.has_found_loss(end));
  EXPECT_FALSE(call.has_found_loss({.position = end.position + 1, .epoch = end.epoch}));
}

}  // namespace
}  // namespace tidecast::replication
