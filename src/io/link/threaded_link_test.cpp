#include "link/threaded_link.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/fd.hpp"
#include "base/random.hpp"
#include "base/test_precedence.hpp"
#include "base/threads.hpp"
#include "link/arbiter.hpp"
#include "link/test_cable.hpp"

namespace tidecast::link {
namespace {

class Sender : public OnEachType {
 protected:
  static std::unique_ptr<Link> plug_with_sender(const std::string& interface) {
    return open({.type = GetParam(), .interface = interface, .sender_cores = {allowed_cores().front()}});
  }
};
INSTANTIATE_TEST_SUITE_P(Links, Sender, testing::Values(Type::packet, Type::xdp),
                         testing::PrintToStringParamName());

// The host may stop the sender in a call, whose frames then come twice. SendersDuty allows that only then.
TEST_P(Sender, KeepsTheOrderWhicheverThreadSends) {
  lay_cable();
  const auto near = plug_with_sender("near"), far = plug("far");
  constexpr std::size_t kNumberAt = 16;
  const auto frame = [](std::size_t number) {
    Buffer bytes = numbered_frame(number, 60 + number % 1400);
    store_at(&bytes[kNumberAt], number);
    return bytes;
  };
  std::set<std::size_t> repeated;
  Random random(1);
  for (std::size_t sent = 0, received = 0; sent < 10000;) {
    for (const std::size_t end = sent + random.below(400); sent <= end; sent++) {
      if (random.below(8) == 0) near->flush();
      queue_frame(*near, frame(sent));
    }
    near->flush();
    send_frame(*far, frame(sent));
    ASSERT_EQ(next_frame(*near), frame(sent));
    while (received < sent) {
      while (near->has_unsent()) near->flush();
      const Buffer next = next_frame(*far);
      ASSERT_FALSE(next.empty()) << "frame " << received << " is lost";
      const auto number = load<std::size_t>(&next[kNumberAt]);
      ASSERT_LE(number, received);
      ASSERT_EQ(next, frame(number));
      if (number == received) {
        received++;
      } else {
        ASSERT_TRUE(repeated.insert(number).second) << "frame " << number << " came three times";
      }
    }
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
  for (const Instant limit = Clock::now() + 10s; near->sending().drops == 0 && Clock::now() < limit;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(near->sending().drops, 1);
}

// Counts frames that start with their number. Like a receiver, it drops those that it has had.
struct Tally {
  std::atomic<std::size_t> frames = 0, by_sender = 0;
  std::atomic<bool> holds_sender = false, is_sender_held = false;

  struct Call {
    Instant time;
    std::vector<std::size_t> numbers;
  };
  std::vector<Call> users_calls, senders_calls;
};

class TalliedOutlet final : public Outlet {
 public:
  TalliedOutlet(Tally& tally, bool is_senders) : tally_(tally), is_senders_(is_senders) {}

  std::size_t send(std::span<const Bytes> frames) override {
    if (is_senders_ && tally_.holds_sender) {
      tally_.is_sender_held = true;
      tally_.holds_sender.wait(true);
    }
    auto& call = (is_senders_ ? tally_.senders_calls : tally_.users_calls).emplace_back(Clock::now());
    for (const Bytes frame : frames) {
      const std::size_t number = call.numbers.emplace_back(load<std::size_t>(frame.data()));
      std::size_t due = number;
      tally_.by_sender += tally_.frames.compare_exchange_strong(due, number + 1) && is_senders_;
      EXPECT_LE(number, due);
    }
    return frames.size();
  }

 private:
  Tally& tally_;
  const bool is_senders_;
};

// A link that only sends, and does so through any outlet.
class BareLink final : public Link {
 public:
  explicit BareLink(std::unique_ptr<Outlet> outlet) : outlet_(std::move(outlet)) {}

  Bytes receive() override { return {}; }
  MutableBytes reserve() override { return room_; }
  void queue(std::size_t size) override {
    batch_.emplace_back(room_.begin(), room_.begin() + static_cast<std::ptrdiff_t>(size));
  }
  void flush() override {
    if (!batch_.empty()) outlet_->send(std::vector<Bytes>(batch_.begin(), batch_.end()));
    batch_.clear();
  }
  int fd() const override { return -1; }
  frame::Mac mac() const override { return {}; }
  std::size_t mtu() const override { return room_.size() - frame::kEthernetHeaderBytes; }
  std::uint64_t ring_drops() override { return 0; }

 private:
  const std::unique_ptr<Outlet> outlet_;
  Buffer room_ = Buffer(9000);
  std::vector<Buffer> batch_;
};

class SendersDuty : public testing::Test {
 protected:
  // Each frame leaves once. Only what the user sends in place of an overdue call may leave a second time.
  void TearDown() override {
    constexpr Duration kLongestCall = 250us;
    constexpr std::size_t kSlots = 32;
    link_.reset();
    std::vector<int> copies(sent_), allowed(sent_, 1);
    for (const auto& [time, numbers] : tally_.users_calls) {
      const bool is_overdue = numbers.size() <= kSlots && time - sent_at_[numbers.front()] > kLongestCall;
      for (const std::size_t number : numbers) {
        copies[number]++;
        if (is_overdue) allowed[number] = 2;
      }
    }
    for (const Tally::Call& call : tally_.senders_calls) {
      for (const std::size_t number : call.numbers) copies[number]++;
    }
    for (std::size_t number = 0; number < sent_; number++) {
      ASSERT_GE(copies[number], 1) << "frame " << number;
      ASSERT_LE(copies[number], allowed[number]) << "frame " << number;
    }
  }

  void send(std::size_t size) {
    sent_at_.push_back(Clock::now());
    store_at(link_->reserve().data(), sent_++);
    link_->queue(size);
    link_->flush();
    link_->flush();  // As a primary does in every turn.
  }

  template <class Done>
  static bool reaches(Done done) {
    for (const Instant limit = Clock::now() + 20s; Clock::now() < limit;) {
      if (done()) return true;
    }
    return false;
  }
  // Its thread id, or zero.
  static int sleeping_sender() {
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string status;
      std::getline(std::ifstream(task.path() / "stat"), status);
      if (status.find("(sender) S") != std::string::npos) return std::stoi(status);
    }
    return 0;
  }
  bool all_leave() {
    while (link_->has_unsent()) link_->flush();
    return reaches([&] { return std::this_thread::yield(), tally_.frames == sent_; });
  }
  bool hold_sender() {
    tally_.holds_sender = true;
    return reaches([&] { return send(9000), tally_.is_sender_held.load(); });
  }
  void release_sender() {
    tally_.holds_sender = false;
    tally_.holds_sender.notify_one();
  }

  Precedence precedence_;  // A sender that yields to a busy thread is never there in time.
  Tally tally_;
  std::unique_ptr<Link> link_ =
      with_senders(std::make_unique<BareLink>(std::make_unique<TalliedOutlet>(tally_, false)),
                   std::make_unique<TalliedOutlet>(tally_, true), std::array{allowed_cores().front()});
  std::size_t sent_ = 0;
  std::vector<Instant> sent_at_;
};

TEST_F(SendersDuty, LastsOnlyAsLongAsAStream) {
  for (int frame = 0; frame < 100; frame++) send(100);
  ASSERT_TRUE(all_leave());
  EXPECT_TRUE(reaches(sleeping_sender));
  ASSERT_TRUE(reaches([&] { return send(9000), tally_.by_sender >= 200; }));
  std::this_thread::sleep_for(5ms);
  send(100);
  ASSERT_TRUE(all_leave());
  link_->flush();  // The last one may have been spent on taking that frame back from a slow sender.
  EXPECT_TRUE(reaches(sleeping_sender));
}

// The other streams are too short for TearDown() to meet a rare duplicate.
TEST_F(SendersDuty, ALongStreamRepeatsOnlyOverdueFrames) {
  Random random(1);
  while (sent_ < 100'000) send(60 + random.below(4000));
  EXPECT_TRUE(reaches([&] { return link_->flush(), tally_.frames == sent_; }));
}

TEST_F(SendersDuty, AStreamLeavesThoughTheSenderDoesNotRun) {
  static std::atomic<bool> is_frozen;
  const auto handler = std::signal(SIGUSR1, [](int) {
    for (is_frozen = true; is_frozen;) continue;
  });
  int sender = 0;
  ASSERT_TRUE(reaches([&] { return sender = sleeping_sender(); }));
  tgkill(getpid(), sender, SIGUSR1);
  ASSERT_TRUE(reaches([] { return is_frozen.load(); }));
  while (sent_ < 1000) send(9000);
  EXPECT_TRUE(reaches([&] { return link_->flush(), tally_.frames == sent_; }));
  is_frozen = false;
  std::signal(SIGUSR1, handler);
}

TEST_F(SendersDuty, AStreamLeavesThoughTheSenderStopsInACall) {
  std::atomic<bool> has_left = false;
  {
    const std::jthread user([&] {
      ASSERT_TRUE(hold_sender());
      for (int frame = 0; frame < 1000; frame++) send(9000);
      has_left = tally_.frames == sent_;
    });
    EXPECT_TRUE(reaches([&] { return std::this_thread::sleep_for(1ms), has_left.load(); }));
    release_sender();
  }
  const std::size_t before = tally_.by_sender;
  EXPECT_TRUE(reaches([&] { return send(9000), tally_.by_sender >= before + 200; }));
}

TEST_F(SendersDuty, TheFramesOfAStoppedCallLeaveThoughNoOthersFollow) {
  ASSERT_TRUE(hold_sender());
  EXPECT_TRUE(reaches([&] { return link_->flush(), tally_.frames == sent_; }));
  release_sender();
}

// The sender has been told to stop by the time that it is free.
TEST_F(SendersDuty, WhatTheSenderLeavesIsSentAsTheLinkCloses) {
  ASSERT_TRUE(hold_sender());
  send(100);
  const std::jthread releaser([&] {
    std::this_thread::sleep_for(50ms);
    release_sender();
  });
  link_.reset();
  EXPECT_EQ(tally_.frames, sent_);
}

const bool kIsRoot = ::geteuid() == 0;  // Before any test enters a user namespace.

// A stream of sealed frames over a real link, with a sender and this many sealers.
class Sealers : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override {
    if (!kIsRoot) GTEST_SKIP() << "a large tap needs root";
    enter_network_namespace();
    Random random(1);
    for (std::byte& byte : log_) byte = static_cast<std::byte>(random.next());
  }

  // A wire is tapped where frames leave it, since a veth pair may deliver them on several cores at once.
  void plug_in(const std::string& tapped) {
    std::vector<int> cores;
    for (const std::vector<int> allowed = allowed_cores(); cores.size() <= GetParam();)
      cores.push_back(allowed[cores.size() % allowed.size()]);
    near_ = open({.interface = "near", .sender_cores = cores});
    const sockaddr_ll address{AF_PACKET, __builtin_bswap16(ETH_P_ALL), Interface::find(tapped).index};
    const int bytes = 64 << 20;
    tap_ = Fd(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0));
    ASSERT_EQ(::setsockopt(tap_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &bytes, sizeof bytes), 0);
    ASSERT_EQ(::bind(tap_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    arbiter_.set_link(0, near_.get(), near_->mac());
  }

  // Mostly full, and a few are short.
  Bytes tail_of(std::size_t number) const {
    return Bytes(log_).subspan(number % 1000, number % 7 == 0 ? number % 700 : 8800);
  }

  // As a primary's.
  void turn(std::size_t most) {
    for (int frames = 0; frames < 8 && sent_ < most && !arbiter_.is_backed_up(); frames++, sent_++)
      arbiter_.send(kEveryone, frame::Kind::data, bytes_of(sent_), tail_of(sent_), sent_ % 5 != 0);
    arbiter_.flush();
    for (ssize_t size = 0; (size = ::recv(tap_.get(), frame_.data(), frame_.size(), 0)) > 0;) {
      const std::optional<frame::Message> message = receiver_.open(Bytes(frame_).first(size));
      if (!message) continue;
      ASSERT_EQ(message->head<std::size_t>(), received_);
      ASSERT_TRUE(std::ranges::equal(message->tail(), tail_of(received_++)));
    }
  }

  void finish() {
    for (const Instant limit = Clock::now() + 20s; received_ < sent_ && Clock::now() < limit;)
      ASSERT_NO_FATAL_FAILURE(turn(0));
    EXPECT_EQ(received_, sent_);
    EXPECT_EQ(near_->sending().drops, 0);
    EXPECT_EQ(receiver_.rejections().unauthentic, 0);
  }

  const frame::Keyring keys_{{frame::Secret{std::byte{1}}, frame::Secret{std::byte{2}}}};
  Buffer log_ = Buffer(10'000), frame_ = log_;
  std::unique_ptr<Link> near_;
  Fd tap_;
  Arbiter arbiter_{1, {}, keys_, 0, {1, 1}};
  frame::Envelope receiver_{keys_, 1, {2, 2}, {}};
  std::size_t sent_ = 0, received_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Links, Sealers, testing::Values(0, 1, 3));

TEST_P(Sealers, FramesArriveWholeAndInOrderThroughRecallsAndNewKeys) {
  lay_cable(9000);
  plug_in("far");
  frame::Keyring keys = keys_;
  for (Random random(2); sent_ < 5000;) {
    ASSERT_NO_FATAL_FAILURE(turn(SIZE_MAX));
    if (random.below(50) == 0) arbiter_.recall();
    if (random.below(200) != 0) continue;
    std::swap(keys.keys[0], keys.keys[1]);
    arbiter_.envelope().set_keys(keys);
  }
  finish();
}

TEST_P(Sealers, NoFrameIsLostBehindAWireThatIsFull) {
  lay_wire("2gbit", "8m");
  plug_in("wire");
  while (sent_ < 3000) ASSERT_NO_FATAL_FAILURE(turn(3000));
  finish();
}

}  // namespace
}  // namespace tidecast::link
