#include "link/link.hpp"

#include <linux/if_xdp.h>
#include <sys/socket.h>

#include <filesystem>

#include "link/arbiter.hpp"
#include "link/sending.hpp"
#include "link/test_cable.hpp"

namespace tidecast::link {
namespace {

using Traffic = OnEachType;
INSTANTIATE_TEST_SUITE_P(Links, Traffic, testing::Values(Type::packet, Type::xdp),
                         testing::PrintToStringParamName());

TEST_P(Traffic, CarriesFramesUpToItsMtuBothWays) {
  for (const std::size_t mtu : {1500, 1778, 1779, 9000}) {
    enter_network_namespace();
    lay_cable(mtu);
    const auto near = plug("near"), far = plug("far");
    ASSERT_EQ(near->mtu(), GetParam() == Type::xdp ? std::min<std::size_t>(mtu, 3826) : mtu);
    const std::size_t largest = frame::kEthernetHeaderBytes + near->mtu();
    ASSERT_EQ(near->reserve().size(), largest);
    EXPECT_THROW(near->queue(largest + 1), std::logic_error);
    for (std::size_t number = 0; number < 1500; ++number) {
      const Buffer frame = numbered_frame(number, number % 2 == 0 ? largest - number / 2 : 60 + number / 2);
      send_frame(*near, frame);
      ASSERT_EQ(next_frame(*far), frame) << mtu;
      send_frame(*far, frame);
      ASSERT_EQ(next_frame(*near), frame) << mtu;
    }
    EXPECT_EQ(near->ring_drops() + near->sending().drops, 0);
  }
}

TEST_P(Traffic, SendsOnAFlushOrAFullBatch) {
  lay_cable();
  const auto near = plug("near"), far = plug("far");
  for (std::size_t number = 0; number < kBatchFrames + 3; ++number)
    queue_frame(*near, numbered_frame(number));
  for (std::size_t number = 0; number < kBatchFrames; ++number)
    ASSERT_EQ(next_frame(*far), numbered_frame(number));
  EXPECT_TRUE(far->receive().empty());
  EXPECT_FALSE(readable(*far, 0));
  near->flush();
  EXPECT_TRUE(readable(*far, 5000));
  for (std::size_t i = 0; i < 3; ++i) ASSERT_EQ(next_frame(*far), numbered_frame(kBatchFrames + i));
  EXPECT_TRUE(near->receive().empty()) << "it heard itself";
}

Buffer tagged(Buffer frame, std::uint8_t vlan, std::uint8_t priority = 0) {
  const std::array tag{std::byte{0x81}, std::byte{0}, static_cast<std::byte>(priority << 5), std::byte{vlan}};
  frame.insert(frame.begin() + offsetof(frame::Header, ether_type), tag.begin(), tag.end());
  return frame;
}

TEST_P(Traffic, DoesNotHearAnotherVlan) {
  lay_cable();
  const auto near = plug("near"), far = plug("far");
  send_frame(*near, tagged(numbered_frame(1), 7));
  send_frame(*near, numbered_frame(2));
  EXPECT_EQ(next_frame(*far), numbered_frame(2));
}

TEST_P(Traffic, HearsAFrameThatASwitchHasTaggedForItsPriority) {
  lay_cable();
  const auto far = plug("far");
  ip("link set near mtu 1600");
  const auto near = open({Type::packet, "near"});
  const Buffer largest = numbered_frame(2, frame::kEthernetHeaderBytes + far->mtu());
  Buffer other_type = numbered_frame(1);
  store_at(&other_type[offsetof(frame::Header, ether_type)], frame::kEtherType);
  send_frame(*near, tagged(other_type, 0, 5));
  send_frame(*near, tagged(numbered_frame(1), 7, 5));
  for (const std::uint8_t priority : {0, 5, 7}) {
    send_frame(*near, tagged(largest, 0, priority));
    ASSERT_EQ(next_frame(*far), largest);
  }
}

// As a NIC that keeps the checksum does, or a switch that adds its time.
TEST_P(Traffic, HearsAllOfALargestFrameThatHasATrailer) {
  lay_cable();
  const auto far = plug("far");
  for (const char* end : {"near", "far"}) ip(fmt::format("link set {} mtu 1600", end));
  const auto near = open({Type::packet, "near"});
  const std::size_t size = frame::kEthernetHeaderBytes + far->mtu();
  for (const std::size_t trailer : {4, 16, 64}) {
    send_frame(*near, numbered_frame(trailer, size + trailer));
    Buffer heard = next_frame(*far);
    heard.resize(std::min(heard.size(), size));
    EXPECT_EQ(heard, numbered_frame(trailer, size));
  }
}

TEST_P(Traffic, DoesNotHearAVlanThatItsHostIsOn) {
  lay_cable();
  if (std::system("ip link add link far name far.7 up type vlan id 7") != 0) GTEST_SKIP() << "no 802.1Q";
  const auto near = plug("near"), far = plug("far"), on_vlan = open({Type::packet, "far.7", 64});
  send_frame(*near, tagged(numbered_frame(1), 7));
  send_frame(*near, numbered_frame(2));
  EXPECT_EQ(next_frame(*far), numbered_frame(2));
  EXPECT_EQ(next_frame(*on_vlan), numbered_frame(1));
}

TEST_P(Traffic, HearsOnlyOurEtherTypeButAnyDestination) {
  lay_cable();
  const auto near = plug("near"), far = plug("far");
  EXPECT_NE(near->mac(), far->mac());
  Buffer frame = numbered_frame(1);
  store_at(&frame[offsetof(frame::Header, ether_type)], frame::kEtherType);
  send_frame(*near, frame);
  frame = numbered_frame(2);
  store_at(frame.data(), frame::Mac{2, 0, 0, 0, 0, 9});
  send_frame(*near, frame);
  EXPECT_EQ(next_frame(*far), frame);
}

TEST_P(Traffic, AnOverrunRingKeepsOldFramesCountsTheRestAndLosesNoRoom) {
  constexpr std::size_t kRing = 100, kBurst = 500;
  lay_cable();
  const auto near = plug("near"), far = plug("far", kRing);
  std::size_t room = 0;
  for (std::size_t round = 1; round <= 100; ++round) {
    for (std::size_t i = 0; i < kBurst; ++i) queue_frame(*near, numbered_frame(round * kBurst + i));
    near->flush();
    std::size_t kept = 0;
    for (Bytes frame; !(frame = far->receive()).empty(); ++kept)
      ASSERT_EQ(Buffer(frame.begin(), frame.end()), numbered_frame(round * kBurst + kept));
    if (round == 1) room = kept;
    ASSERT_EQ(kept, room);
    ASSERT_EQ(far->ring_drops(), round * (kBurst - room));
  }
  EXPECT_GE(room, kRing);
  EXPECT_LT(room, 2 * kRing);
}

TEST_P(Traffic, AFrameStaysIntactWhileTheRingOverruns) {
  lay_cable();
  const auto near = plug("near"), far = plug("far", 8);
  send_frame(*near, numbered_frame(0));
  ASSERT_TRUE(readable(*far, 5000));
  const Bytes held = far->receive();
  for (std::size_t number = 1; number < 100; ++number) send_frame(*near, numbered_frame(number));
  EXPECT_EQ(Buffer(held.begin(), held.end()), numbered_frame(0));
}

TEST_P(Traffic, AnOversizeFrameIsCutOrCounted) {
  lay_cable();
  const auto far = plug("far");
  ip("link set near mtu 9000");
  ip("link set far mtu 9000");
  const auto near = open({Type::packet, "near"});
  send_frame(*near, numbered_frame(1, 9000));
  send_frame(*near, numbered_frame(2));
  if (GetParam() == Type::packet) {
    EXPECT_LT(next_frame(*far).size(), 2048);
  }
  EXPECT_EQ(next_frame(*far), numbered_frame(2));
  EXPECT_EQ(far->ring_drops(), GetParam() == Type::xdp ? 1 : 0);
}

TEST_P(Traffic, OutlivesEitherEndGoingDown) {
  constexpr std::size_t kFrames = 1000;
  for (const std::string end : {"near", "far"}) {
    enter_network_namespace();
    lay_cable();
    const auto near = plug("near"), far = plug("far");
    ip("link set " + end + " down");
    for (std::size_t number = 0; number < kFrames; ++number) send_frame(*near, numbered_frame(number));
    EXPECT_FALSE(readable(*near, 0)) << "a sleeping node would spin";
    ip("link set " + end + " up");
    for (int flushes = 0; flushes < 10; ++flushes) near->flush();
    std::size_t late = 0;
    while (!far->receive().empty()) ++late;
    EXPECT_EQ(late + near->sending().drops, kFrames) << end;

    send_frame(*near, numbered_frame(kFrames));
    EXPECT_EQ(next_frame(*far), numbered_frame(kFrames)) << end;
    send_frame(*far, numbered_frame(kFrames));
    EXPECT_EQ(next_frame(*near), numbered_frame(kFrames)) << end;
  }
}

// The socket's buffer fills first, or the device does.
TEST_P(Traffic, ABurstWaitsForASlowWire) {
  constexpr std::size_t kFrames = 100;
  for (const std::string_view held : {"8m", "100k"}) {
    enter_network_namespace();
    lay_wire("20mbit", held);
    const auto near = plug("near"), far = plug("far");
    const std::size_t size = near->mtu();
    for (std::size_t number = 0; number < kFrames; ++number) queue_frame(*near, numbered_frame(number, size));
    for (near->flush(); near->has_unsent(); near->flush()) ASSERT_TRUE(near->is_backed_up());
    ASSERT_EQ(near->sending().drops, 0) << held;
    for (std::size_t number = 0; number < kFrames; ++number)
      ASSERT_EQ(next_frame(*far), numbered_frame(number, size)) << held;
  }
}

using PacketTraffic = OnEachType;
INSTANTIATE_TEST_SUITE_P(Links, PacketTraffic, testing::Values(Type::packet),
                         testing::PrintToStringParamName());

TEST_P(PacketTraffic, AStuckWireLosesTheOldestFramesAndCountsThem) {
  constexpr std::size_t kFrames = 1000;
  lay_wire("8bit", "8m");
  const auto near = plug("near"), far = plug("far");
  for (std::size_t number = 0; number < kFrames; ++number) send_frame(*near, numbered_frame(number, 9000));
  EXPECT_TRUE(near->is_backed_up());
  EXPECT_GT(near->sending().drops, 0);
  ASSERT_EQ(std::system("/sbin/tc qdisc del dev wire root"), 0);
  while (near->has_unsent()) near->flush();
  Buffer last;
  for (Bytes frame; !(frame = far->receive()).empty();) last.assign(frame.begin(), frame.end());
  EXPECT_EQ(last, numbered_frame(kFrames - 1, 9000));
}

TEST_P(PacketTraffic, AFullNetworkHoldsUpASenderOnlyIfNoOtherWorks) {
  lay_wire("8bit", "8m");
  ip("link add second up mtu 9000 type veth peer name beyond mtu 9000");
  ip("link set beyond up");
  const auto stuck = plug("near"), second = plug("second");
  Arbiter arbiter(2, {1ms, 1s}, {{frame::Secret{}}}, 0, {1, 1});
  arbiter.set_link(0, stuck.get(), stuck->mac());
  arbiter.set_link(1, second.get(), second->mac());
  for (int frame = 0; frame < 100; frame++) arbiter.send(kEveryone, frame::Kind::data, {}, Buffer(8000));
  arbiter.flush();
  EXPECT_TRUE(arbiter.has_unsent());
  EXPECT_FALSE(arbiter.is_backed_up());
  arbiter.set_link(1, nullptr, {});
  EXPECT_TRUE(arbiter.is_backed_up());
}

// The word in which the kernel shows how many frames it has taken from an xdp link's send ring.
std::uint32_t& shown_as_taken(const Link& link) {
  xdp_mmap_offsets offsets{};
  socklen_t size = sizeof offsets;
  if (::getsockopt(link.fd(), SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &size) != 0) fail_errno("no ring offsets");
  const std::string socket = std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", link.fd()));
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with(socket) || line.find(fmt::format(" {:x} ", XDP_PGOFF_TX_RING)) == std::string::npos)
      continue;
    return *std::bit_cast<std::uint32_t*>(std::stoull(line, nullptr, 16) + offsets.tx.consumer);
  }
  fail("the send ring is not mapped");
}

using XdpTraffic = OnEachType;
INSTANTIATE_TEST_SUITE_P(Links, XdpTraffic, testing::Values(Type::xdp), testing::PrintToStringParamName());

// Linux 6.1 shows nothing as taken until it has sent a whole backlog. This makes any kernel look like that.
TEST_P(XdpTraffic, QueuesBehindABacklogWhoseSlotsAreNotYetShownFree) {
  constexpr std::size_t kFrames = 1000;
  lay_cable();
  const auto near = plug("near"), far = plug("far");
  for (std::size_t round = 1; round <= 3; ++round) {
    ip("link set near down");
    const std::uint32_t sent_before = (round - 1) * kFrames - near->sending().drops;
    for (std::size_t number = 0; number < kFrames; ++number) queue_frame(*near, numbered_frame(number));
    ip("link set near up");
    for (int flushes = 0; flushes < 10; ++flushes) near->flush();
    std::size_t late = 0;
    for (Bytes frame; !(frame = far->receive()).empty(); ++late)
      ASSERT_EQ(Buffer(frame.begin(), frame.end()), numbered_frame(late));
    ASSERT_GT(late, 0);
    ASSERT_EQ(sent_before + late + near->sending().drops, round * kFrames);
    shown_as_taken(*near) = sent_before;
  }
}

}  // namespace
}  // namespace tidecast::link
