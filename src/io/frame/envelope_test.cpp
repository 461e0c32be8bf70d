#include "frame/envelope.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"
#include "base/test_open_bug.hpp"
#include "frame/contact.hpp"

namespace tidecast::frame {
namespace {

const Secret kOldKey{std::byte{1}};
const Secret kNewKey{std::byte{2}};

Mac mac_of(std::uint8_t host) { return {2, 0, 0, 0, 0, host}; }

// Each incarnation runs on its own host.
struct Node : Envelope {
  Node(NodeId node, std::uint8_t incarnation, const Keyring& keys = {{kOldKey}})
      : Envelope(keys, node, Incarnation{7, incarnation}, mac_of(incarnation)), id(node) {}

  Buffer frame(NodeId to = kEveryone, std::string_view head = "head", std::string_view tail = "tail") {
    Buffer out(frame_size(id, head.size() + tail.size()));
    EXPECT_EQ(seal(to, Kind::data, to_bytes(head), to_bytes(tail), out), out.size());
    return out;
  }
  Mac route_to(NodeId to) { return load<Header>(frame(to).data()).destination; }
  std::uint64_t rejected() const {
    const Rejections& counts = rejections();
    return counts.malformed + counts.other_version + counts.unauthentic + counts.replayed;
  }

  NodeId id;
};

class EnvelopeTest : public testing::Test {
 protected:
  Node sender{0, 100};
  Node receiver{1, 111};  // No single flipped bit turns one incarnation into the other.
};

std::string body_of(const std::optional<Message>& message) {
  return std::string(to_text(message.value().head_bytes)).append(to_text(message->tail()));
}

TEST_F(EnvelopeTest, AFormerKeyOpensOnlyVoteRequestsAndOnlyOnAPlainReplica) {
  Node replica{kVoters, 120, Keyring{{kOldKey}}.for_replicas()};
  for (Node* node : {&sender, &receiver, &replica}) node->set_affiliation({.cluster = {9}});
  const auto first = load<Header>(replica.frame(0).data());
  receiver.set_keys({{kNewKey}});
  replica.set_keys(Keyring{{kNewKey}}.for_replicas());
  Buffer request(frame_size(0, 4));
  sender.seal(kEveryone, Kind::vote_request, to_bytes("call"), {}, request);
  EXPECT_FALSE(receiver.open(request));
  EXPECT_FALSE(replica.open(sender.frame()));
  EXPECT_FALSE(sender.open(replica.frame()));
  EXPECT_EQ(sender.rejections().other_key_sender, kVoters);

  const std::optional<std::uint16_t> former = replica.open(request).value().former_key;
  ASSERT_TRUE(former);
  replica.use_former_key(former);
  const Buffer objection = replica.frame(0);
  EXPECT_GT(load<Header>(objection.data()).counter, first.counter);
  EXPECT_TRUE(sender.open(objection));
  replica.use_former_key({});
  EXPECT_TRUE(receiver.open(replica.frame()));
  request[sizeof(Header)] ^= std::byte{1};
  EXPECT_FALSE(replica.open(request));
}

TEST_F(EnvelopeTest, OpensWhatWasSealedHoweverItWasSplit) {
  Random random(1);
  std::string body;
  for (std::size_t size = 0; size <= max_body(9000); size += 1 + size / 50) {
    while (body.size() < size) body += static_cast<char>(random.next());
    const std::size_t cut = random.below(size + 1);
    const auto message = receiver.open(sender.frame(kEveryone, body.substr(0, cut), body.substr(cut)));
    ASSERT_TRUE(message) << size;
    ASSERT_EQ(body_of(message), body);
    ASSERT_EQ(to_text(message->tail()), body.substr(cut));
    EXPECT_EQ(message->kind, Kind::data);
    EXPECT_EQ(message->sender, 0);
    EXPECT_EQ(message->incarnation, (Incarnation{7, 100}));
  }
}

TEST_F(EnvelopeTest, ADeathThatAnotherProcessSealsIsOpenedOnceAndHoldsNoBroadcastUp) {
  ASSERT_TRUE(receiver.open(sender.frame()) && receiver.open(sender.frame(1)));
  Buffer death(frame_size(0, 0));
  Node(0, 100).seal(kEveryone, Kind::death, {}, {}, death);
  EXPECT_EQ(receiver.broadcasts_skipped(death), std::nullopt);
  EXPECT_TRUE(receiver.open(death));
  EXPECT_FALSE(receiver.open(death));
  EXPECT_TRUE(receiver.open(sender.frame()));
}

const Keyring kReplicasKeys = Keyring{{kOldKey}}.for_replicas();

// The best that a plain replica can do: another body under a voter's header, with that voter's second tag.
Buffer forged_from(Buffer frame) {
  const auto header = load<Header>(frame.data());
  Cipher(derive(kReplicasKeys.keys[0], "frame", bytes_of(header.incarnation)))
      .seal(header.counter, bytes_of(header), {}, Buffer(header.body_size), &frame[sizeof header]);
  return frame;
}

TEST_F(EnvelopeTest, APlainReplicasKeysSealNoFrameThatAVoterTakesForAnothers) {
  Node replica(kVoters, 120, kReplicasKeys);
  EXPECT_TRUE(receiver.open(replica.frame()));
  for (int known = 0; known < 2; ++known) {
    const Buffer frame = sender.frame();
    EXPECT_TRUE(replica.open(frame));
    EXPECT_FALSE(receiver.open(forged_from(frame)));
    EXPECT_TRUE(receiver.open(frame));
  }
}

TEST_F(EnvelopeTest, NorOneThatAnotherReplicaDoes) {
  Node replica(kVoters, 120, kReplicasKeys);
  const Buffer forged = forged_from(sender.frame());
  expect_open_bug("K36", [&] { EXPECT_FALSE(replica.open(forged)); });
}

TEST_F(EnvelopeTest, KeysRotateWithinOneIncarnationAndReopenNoFrame) {
  const Buffer first = sender.frame();
  const Buffer late = sender.frame();
  const Buffer too_late = sender.frame();
  ASSERT_TRUE(receiver.open(first));
  receiver.set_keys({{kOldKey, kNewKey}});
  sender.set_keys({{kNewKey, kOldKey}});
  EXPECT_TRUE(receiver.open(sender.frame()));
  EXPECT_TRUE(receiver.open(late));
  EXPECT_FALSE(receiver.open(first));
  receiver.set_keys({{kNewKey}});
  EXPECT_FALSE(receiver.open(too_late));
  EXPECT_TRUE(receiver.open(sender.frame()));
}

TEST_F(EnvelopeTest, AHeadMayBeLongerOrShorterThanTheReceiverExpects) {
  using Four = std::array<char, 4>;
  const Message longer = receiver.open(sender.frame(1, "header", "tail")).value();
  EXPECT_EQ(longer.head<Four>(), (Four{'h', 'e', 'a', 'd'}));
  EXPECT_EQ(to_text(longer.tail()), "tail");
  const Message shorter = receiver.open(sender.frame(1, "he", "tail")).value();
  EXPECT_EQ(shorter.head<Four>(), (Four{'h', 'e', 0, 0}));
  EXPECT_EQ(to_text(shorter.tail()), "tail");
}

TEST_F(EnvelopeTest, HidesTheBodyDifferentlyEachTime) {
  const auto body = [](const Buffer& frame) { return std::string(to_text(frame).substr(sizeof(Header), 8)); };
  const std::string first = body(sender.frame());
  EXPECT_NE(first, "headtail");
  EXPECT_NE(first, body(sender.frame()));
  EXPECT_NE(first, body(Node(0, 1).frame()));
}

TEST_F(EnvelopeTest, RefusesToOverrunItsBuffer) {
  Buffer small(frame_size(0, 0) + 3);
  EXPECT_THROW(sender.seal(1, Kind::data, to_bytes("four"), {}, small), std::logic_error);
}

TEST_F(EnvelopeTest, IgnoresPadding) {
  Buffer frame = sender.frame();
  frame.resize(frame.size() + 20);
  EXPECT_EQ(body_of(receiver.open(frame)), "headtail");
}

TEST_F(EnvelopeTest, PassesOverItsOwnFramesAndThoseForOthers) {
  EXPECT_FALSE(receiver.open(receiver.frame()));
  EXPECT_FALSE(receiver.open(sender.frame(2)));
  EXPECT_TRUE(receiver.open(sender.frame(1)));
  EXPECT_EQ(receiver.rejected(), 0);
}

TEST_F(EnvelopeTest, CountsEveryTruncationAsMalformed) {
  const Buffer frame = sender.frame();
  for (auto end = frame.begin(); end != frame.end(); ++end)
    EXPECT_FALSE(receiver.open(Buffer(frame.begin(), end)));
  EXPECT_EQ(receiver.rejections().malformed, frame.size());
}

TEST_F(EnvelopeTest, RejectsEveryFlippedBitAndLearnsNothingFromIt) {
  for (const Mac& route : {kBroadcast, mac_of(100)}) {
    const Buffer frame = sender.frame();
    const std::uint64_t before = receiver.rejected();
    for (std::size_t bit = 0; bit < frame.size() * 8; ++bit) {
      Buffer damaged = frame;
      damaged[bit / 8] ^= std::byte{1} << (bit % 8);
      ASSERT_FALSE(receiver.open(damaged)) << bit;
    }
    EXPECT_EQ(receiver.rejected() - before, frame.size() * 8);
    EXPECT_EQ(receiver.route_to(0), route);
    EXPECT_TRUE(receiver.open(frame));
  }
}

TEST_F(EnvelopeTest, ADamagedVersionByteIsNotAnotherVersion) {
  Buffer frame = sender.frame();
  frame[offsetof(Header, version)] = static_cast<std::byte>(kNewestFormat + 1);
  EXPECT_FALSE(receiver.open(frame));
  EXPECT_EQ(receiver.rejections().other_version, 0);
  EXPECT_EQ(receiver.rejections().unauthentic, 1);
}

TEST_F(EnvelopeTest, CountsAnotherVersionWhateverItsShape) {
  Buffer frame = sender.frame();
  frame.back() ^= std::byte{1};  // The tag covers the version, so theirs differs.
  frame[offsetof(Header, version)] = static_cast<std::byte>(kNewestFormat + 1);
  EXPECT_FALSE(receiver.open(frame));
  EXPECT_FALSE(receiver.open(Bytes(frame).first(kEthernetHeaderBytes + 1)));
  EXPECT_EQ(receiver.rejections().other_version, 2);
}

TEST_F(EnvelopeTest, RejectsAnotherClusterEvenUnderOurKeyId) {
  Buffer frame = Node(0, 1, {{kNewKey}}).frame();
  EXPECT_FALSE(receiver.open(frame));
  store_at(&frame[offsetof(Header, key_id)], key_id(kOldKey));
  EXPECT_FALSE(receiver.open(frame));
  EXPECT_EQ(receiver.rejections().unauthentic, 2);
}

TEST_F(EnvelopeTest, OpensReorderedFramesOnceEach) {
  std::deque<Buffer> frames;
  for (int i = 0; i < 1000; ++i) frames.push_front(sender.frame());
  for (const Buffer& frame : frames) EXPECT_TRUE(receiver.open(frame));
  for (const Buffer& frame : frames) EXPECT_FALSE(receiver.open(frame));
  EXPECT_EQ(receiver.rejections().replayed, frames.size());
}

TEST_F(EnvelopeTest, OpensFramesOnceEachInAnyOrderWhileTheirKeyChangesAndCountersAreDamaged) {
  constexpr std::size_t kEachWay = 100;
  ASSERT_TRUE(receiver.open(sender.frame()));
  Buffer lost(frame_size(0, 0));
  for (std::size_t serial = 1; serial < 2 * Cipher::kNoncesPerKey / kSides - kEachWay; ++serial)
    sender.seal(kEveryone, Kind::heartbeat, {}, {}, lost);
  std::vector<Buffer> frames(4 * kEachWay);
  for (std::size_t i = 0; i < frames.size(); ++i) frames[i] = sender.frame(i % 2 == 0 ? kEveryone : 1);

  Random random(1);
  while (!frames.empty()) {
    std::swap(frames[random.below(frames.size())], frames.back());
    Buffer damaged = frames.back();
    store_at(&damaged[offsetof(Header, counter)], random.next());
    ASSERT_FALSE(receiver.open(damaged));
    ASSERT_EQ(body_of(receiver.open(frames.back())), "headtail");
    ASSERT_FALSE(receiver.open(frames.back()));
    frames.pop_back();
  }
  EXPECT_EQ(receiver.rejections().unauthentic, 4 * kEachWay);
  EXPECT_EQ(receiver.rejections().replayed, 4 * kEachWay);
  EXPECT_TRUE(Node(2, 120).open(sender.frame())) << "a node that starts late";
}

TEST_F(EnvelopeTest, NeighbouringStepsOfARotationUnderstandEachOther) {
  const std::vector<Keyring> steps{{{kOldKey}}, {{kOldKey, kNewKey}}, {{kNewKey, kOldKey}}, {{kNewKey}}};
  for (std::size_t step = 1; step < steps.size(); ++step) {
    Node behind(0, 1, steps[step - 1]);
    Node ahead(1, 2, steps[step]);
    EXPECT_TRUE(ahead.open(behind.frame())) << step;
    EXPECT_TRUE(behind.open(ahead.frame())) << step;
  }
  EXPECT_FALSE(Node(1, 2, steps.back()).open(sender.frame()));
}

TEST_F(EnvelopeTest, BroadcastsToANodeUntilItIsHeard) {
  EXPECT_EQ(receiver.route_to(0), kBroadcast);
  ASSERT_TRUE(receiver.open(sender.frame()));
  EXPECT_EQ(receiver.route_to(0), mac_of(100));
  EXPECT_EQ(receiver.route_to(kEveryone), kBroadcast);
}

TEST_F(EnvelopeTest, AnotherClustersNodeOfTheSameNumberDrawsNoFrames) {
  Node stranger(0, 1);
  stranger.set_affiliation({{2}, Stage::member});
  for (Node* node : {&sender, &receiver}) node->set_affiliation({{1}, Stage::member});
  ASSERT_TRUE(receiver.open(sender.frame()));
  for (int i = 0; i <= Contact::kFramesToSettle; ++i)
    EXPECT_EQ(receiver.open(stranger.frame()).value().affiliation, (Affiliation{{2}, Stage::member}));
  EXPECT_EQ(receiver.route_to(0), mac_of(100));
}

TEST_F(EnvelopeTest, LateFramesOfDeadIncarnationsNeitherEvictNorHideTheLiveOne) {
  const Buffer first = sender.frame();
  ASSERT_TRUE(receiver.open(first));
  for (std::uint8_t dead = 0; dead < 5 * Contact::kIncarnations; ++dead) {
    ASSERT_TRUE(receiver.open(Node(0, dead).frame()));
    EXPECT_EQ(receiver.route_to(0), kBroadcast);
    EXPECT_FALSE(receiver.open(first));
    ASSERT_TRUE(receiver.open(sender.frame()));
  }
  for (int i = 0; i < Contact::kFramesToSettle; ++i) ASSERT_TRUE(receiver.open(sender.frame()));
  EXPECT_EQ(receiver.route_to(0), mac_of(100));
}

TEST_F(EnvelopeTest, TwoRunningIncarnationsOfOneNodeAreBothHeardAndReached) {
  Node twin(0, 1);
  for (int round = 0; round < 20; ++round) {
    for (Node* incarnation : {&sender, &twin}) {
      const Buffer frame = incarnation->frame();
      EXPECT_TRUE(receiver.open(frame));
      EXPECT_FALSE(receiver.open(frame));
    }
    EXPECT_EQ(receiver.route_to(0), kBroadcast);
  }
  EXPECT_TRUE(twin.open(sender.frame()));
}

}  // namespace
}  // namespace tidecast::frame
