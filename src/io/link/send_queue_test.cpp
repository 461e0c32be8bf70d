// In most tests one thread plays the user and each helper in turn, so any of them can be made to stop
// anywhere.
#include "link/send_queue.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "frame/envelope.hpp"

namespace tidecast::link {
namespace {

constexpr std::size_t kFrameBytes = 2000;

class SendQueueTest : public testing::Test {
 protected:
  struct Wire final : Link, Outlet {
    std::size_t send(std::span<const Bytes> offered) override {
      if (in_call) std::exchange(in_call, {})();
      const std::size_t taken = std::min(offered.size(), room);
      for (const Bytes frame : offered.first(taken)) frames.emplace_back(frame.begin(), frame.end());
      return taken;
    }
    MutableBytes reserve() override { return frames.emplace_back(kFrameBytes); }
    void queue(std::size_t size) override { frames.back().resize(size); }
    void flush() override {}
    Bytes receive() override { return {}; }
    int fd() const override { return -1; }
    frame::Mac mac() const override { return {}; }
    std::size_t mtu() const override { return 0; }
    std::uint64_t ring_drops() override { return 0; }

    std::size_t room = SIZE_MAX;
    std::function<void()> in_call;
    std::vector<Buffer> frames;
  };

  void SetUp() override {
    ASSERT_FALSE(queue_.open());
    work({0, 1, 2});
    ASSERT_TRUE(queue_.open());
  }

  void work(std::initializer_list<std::size_t> helpers) {
    for (const std::size_t helper : helpers) queue_.work(helper);
  }

  void lend(std::size_t count) {
    for (; count > 0; count--) {
      const std::size_t number = expected_.size();
      const frame::Letter letter = envelope_.address(kEveryone, frame::Kind::data, bytes_of(number), log_)[0];
      envelope_.seal(letter, expected_.emplace_back(letter.frame_size()));
      queue_.lend(letter, envelope_.secrets());
    }
    queue_.offer();
  }

  frame::Envelope envelope_{{{frame::Secret{}}}, 0, {1, 1}, {}};
  Buffer log_ = Buffer(1000, std::byte{1});
  Wire wire_;
  SendQueue queue_{3, kFrameBytes, wire_};
  std::vector<Buffer> expected_;
};

TEST_F(SendQueueTest, NoFramePassesOneThatIsNotYetSealed) {
  lend(4);
  work({2, 2, 0});
  EXPECT_TRUE(wire_.frames.empty());
  work({1, 0});
  EXPECT_EQ(wire_.frames.size(), 2);
  work({1, 0});
  EXPECT_EQ(wire_.frames, expected_);
}

TEST_F(SendQueueTest, BytesMayChangeOnceItIsShut) {
  lend(4);
  work({1, 0, 2});
  ASSERT_TRUE(queue_.shut(wire_, false));
  std::ranges::fill(log_, std::byte{2});
  work({1, 2, 0});
  EXPECT_EQ(wire_.frames, expected_);
}

TEST_F(SendQueueTest, ItOpensOnlyOnceEveryHelperHasBeenOutside) {
  lend(3);
  work({1});
  ASSERT_TRUE(queue_.shut(wire_, false));
  work({0, 1});
  EXPECT_FALSE(queue_.open());
  work({2});
  queue_.call_helpers();
  EXPECT_FALSE(queue_.open());
  work({0, 1, 2});
  ASSERT_TRUE(queue_.open());
  lend(2);
  work({1, 2, 0});
  EXPECT_EQ(wire_.frames, expected_);
}

TEST_F(SendQueueTest, AFrameThatLeavesTwiceIsTheSameFrame) {
  lend(2);
  work({1, 2});
  wire_.in_call = [&] {
    std::jthread([&] {
      EXPECT_FALSE(queue_.shut(wire_, false));
      EXPECT_TRUE(queue_.shut(wire_, true));
    }).join();
    std::ranges::fill(log_, std::byte{2});
  };
  work({0});
  EXPECT_EQ(wire_.frames, (std::vector{expected_[0], expected_[1], expected_[0], expected_[1]}));
}

// Or a full device would hide a sealer that has stopped.
TEST_F(SendQueueTest, AFullDeviceExcusesAWaitOnlyIfAllFramesAreSealed) {
  using enum SendQueue::Progress;
  wire_.room = 0;
  lend(2);
  work({1, 0});
  EXPECT_EQ(queue_.look(), none);
  work({2, 0});
  EXPECT_EQ(queue_.look(), device_is_full);
  wire_.room = 1;
  work({0, 0});
  EXPECT_EQ(queue_.look(), sent);
  EXPECT_EQ(wire_.frames, expected_);
}

// A link uses the queue only during a stream, which a slow build may never reach.
TEST_F(SendQueueTest, HelpersOnThreadsOfTheirOwnKeepTheOrder) {
  {
    std::vector<std::jthread> helpers;
    for (const std::size_t helper : {0, 1, 2}) {
      helpers.emplace_back([this, helper](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (!queue_.work(helper)) std::this_thread::sleep_for(10us);
        }
      });
    }
    for (Random random(1); expected_.size() < 5000;) {
      lend(random.below(SendQueue::kSlots - queue_.waiting() + 1));
      std::this_thread::sleep_for(10us);
      queue_.look();
      if (random.below(8) != 0 || !queue_.shut(wire_, false)) continue;
      envelope_.set_keys({{frame::Secret{static_cast<std::byte>(random.next())}}});
      while (!queue_.open()) std::this_thread::yield();
    }
    while (queue_.waiting() > 0) queue_.look();
  }
  EXPECT_TRUE(wire_.frames == expected_);
}

}  // namespace
}  // namespace tidecast::link
