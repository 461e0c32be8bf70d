#include "link/threaded_link.hpp"

#include <future>
#include <thread>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "base/threads.hpp"
#include "link/test_cable.hpp"

namespace tidecast::link {
namespace {

class Sender : public OnEachType {
 protected:
  static std::unique_ptr<Link> plug_with_sender(const std::string& interface) {
    return open({.type = GetParam(), .interface = interface, .sender_core = allowed_cores().front()});
  }
};
INSTANTIATE_TEST_SUITE_P(Links, Sender, testing::Values(Type::packet, Type::xdp),
                         testing::PrintToStringParamName());

TEST_P(Sender, KeepsTheOrderWhicheverThreadSends) {
  lay_cable();
  const auto near = plug_with_sender("near"), far = plug("far");
  const auto frame = [](std::size_t number) { return numbered_frame(number, 60 + number % 1400); };
  Random random(1);
  for (std::size_t sent = 0, received = 0; sent < 10000;) {
    for (const std::size_t end = sent + random.below(400); sent <= end; sent++) {
      if (random.below(8) == 0) near->flush();
      queue_frame(*near, frame(sent));
    }
    near->flush();
    send_frame(*far, frame(sent));
    ASSERT_EQ(next_frame(*near), frame(sent));
    for (; received < sent; received++) ASSERT_EQ(next_frame(*far), frame(received));
  }
}

TEST_P(Sender, SendsWhatIsLeftAsItCloses) {
  lay_cable();
  const auto far = plug("far");
  auto near = plug_with_sender("near");
  send_frame(*near, numbered_frame(1));
  near.reset();
  EXPECT_EQ(next_frame(*far), numbered_frame(1));
}

TEST_P(Sender, CountsWhatTheDeviceRefuses) {
  lay_cable();
  const auto near = plug_with_sender("near");
  ip("link set far down");
  send_frame(*near, numbered_frame(1));
  for (const Instant limit = Clock::now() + 10s; near->send_drops() == 0 && Clock::now() < limit;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(near->send_drops(), 1);
}

// Its first flush lasts until it is let go.
class StuckLink final : public Link {
 public:
  Bytes receive() override { return {}; }
  MutableBytes reserve() override { return room_; }
  void queue(std::size_t /*size*/) override { queued.at(count_++).set_value(); }
  void flush() override {
    if (!std::exchange(has_flushed_, true)) may_go.get_future().wait();
  }
  int fd() const override { return -1; }
  frame::Mac mac() const override { return {}; }
  std::size_t mtu() const override { return kLeastMtu; }
  std::uint64_t ring_drops() override { return 0; }

  std::array<std::promise<void>, 2> queued;
  std::promise<void> may_go;

 private:
  Buffer room_ = Buffer(frame::kEthernetHeaderBytes + kLeastMtu);
  std::size_t count_ = 0;
  bool has_flushed_ = false;
};

TEST(BusySender, HoldsUpNoFlushAndSendsItsFramesNext) {
  auto owned = std::make_unique<StuckLink>();
  StuckLink& stuck = *owned;
  const auto first = stuck.queued[0].get_future(), second = stuck.queued[1].get_future();
  const auto link = with_sender(std::move(owned), allowed_cores().front());
  send_frame(*link, numbered_frame(1));
  EXPECT_EQ(first.wait_for(10s), std::future_status::ready);
  send_frame(*link, numbered_frame(2));
  EXPECT_EQ(second.wait_for(0s), std::future_status::timeout);
  stuck.may_go.set_value();
  EXPECT_EQ(second.wait_for(10s), std::future_status::ready);
}

}  // namespace
}  // namespace tidecast::link
