#include "transfer/relay.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::transfer {
namespace {

TEST(Relay, PassesEveryByteInOrderAndHoldsBackABoundedAmount) {
  constexpr std::size_t kLargestWrite = 100'000;
  Buffer written;
  Buffer received;
  std::atomic<std::size_t> taken = 0;
  Relay relay([&](Bytes bytes) {
    append(received, bytes);
    taken += bytes.size();
  });
  Random random(1);
  for (int i = 0; i < 200; ++i) {
    const Buffer bytes(random.below(kLargestWrite), static_cast<std::byte>(i));
    append(written, bytes);
    relay.write(bytes);
    EXPECT_LE(written.size() - taken, Relay::kBatches * (Relay::kBatchBytes + kLargestWrite));
    if (i % 100 != 99) continue;
    relay.drain();
    EXPECT_TRUE(received == written);
  }
}

TEST(Relay, TheSinksErrorReachesTheWriterAndEndsTheSink) {
  int calls = 0;
  Relay relay([&](Bytes) { fail("call {} failed", ++calls); });
  const Buffer batch(Relay::kBatchBytes);
  const auto overfill = [&] {
    for (;;) relay.write(batch);
  };
  const auto throws_the_first = testing::ThrowsMessage<Error>("call 1 failed");
  EXPECT_THAT(overfill, throws_the_first);
  EXPECT_THAT([&] { relay.drain(); }, throws_the_first);
}

}  // namespace
}  // namespace tidecast::transfer
