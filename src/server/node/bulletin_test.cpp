#include "node/bulletin.hpp"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace tidecast::node {
namespace {

class BulletinTest : public testing::Test {
 protected:
  using Pair = std::array<int, 2>;

  void publish(int number) {
    bulletin_.want(Clock::now());
    bulletin_.publish([&](Pair& pair, Instant) { pair = {number, number}; });
  }

  Doorbell bell_;
  Bulletin<Pair> bulletin_{bell_};
};

TEST_F(BulletinTest, AReaderHasTheOldValueWhileThePublisherIsStuck) {
  publish(1);
  std::future<Pair> read;
  bulletin_.want(Clock::now());
  bulletin_.publish([&](Pair& pair, Instant) {
    pair[0] = 2;
    read = std::async(std::launch::async, [&] { return bulletin_.read(); });
    EXPECT_EQ(read.wait_for(10s), std::future_status::ready);
    pair[1] = 2;
  });
  EXPECT_EQ(read.get(), (Pair{1, 1}));
  EXPECT_EQ(bulletin_.read(), (Pair{2, 2}));
}

TEST_F(BulletinTest, ReadersHaveWholeValuesNoOlderThanTheLastPublished) {
  std::atomic<int> last = 0;
  const auto read = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const int least = last;
      const Pair pair = bulletin_.read();
      ASSERT_EQ(pair[0], pair[1]);
      ASSERT_GE(pair[0], least);
    }
  };
  const std::jthread one(read), other(read);
  for (int number = 1; number <= 100'000; number++) {
    publish(number);
    last = number;
  }
}

}  // namespace
}  // namespace tidecast::node
