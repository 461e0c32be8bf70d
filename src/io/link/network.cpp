#include "link/network.hpp"

#include "base/error.hpp"

namespace tidecast::link {
namespace {

// Nodes speak several times in this span, whatever their role, so a side that has not is dead. It leaves time
// for `status` to say so within a second.
constexpr Duration kDeadAfter = 500ms;
// A side that is further behind than a full batch would make every loss on the other cost a whole wait.
constexpr std::int64_t kTimelyFrames = 32;

}  // namespace

Network::Network(std::span<const Options> sides, Duration most_skew, std::span<const int> cores,
                 const Port::Warn& warn, const frame::Keyring& keys, NodeId node, Incarnation incarnation)
    : most_skew_(most_skew), envelope_(keys, node, incarnation, {}) {
  require(!sides.empty() && sides.size() <= frame::kSides, "a node has one interface or two");
  for (const Options& options : sides) sides_.emplace_back(sides_.size(), options, cores, warn);
  if (std::ranges::none_of(sides_, [](const Side& side) { return side.port.link(); }))
    fail("{}", sides_.front().port.failure());
  if (const auto& group = sides.front().multicast) envelope_.set_group(mac_of_group(*group));
  for (Side& side : sides_) {
    if (!side.port.link()) warn(side.port.failure());
    side.heard = Clock::now();
    take_addresses(side);
  }
}

void Network::refresh() {
  for (Side& side : sides_) {
    const Link* before = side.port.link();
    if (!side.port.refresh()) [[likely]]
      continue;
    if (side.port.link() != before) side.frame = {};
    take_addresses(side);
  }
}

void Network::take_addresses(Side& side) {
  envelope_.set_source(side.number, side.port.mac());
  std::size_t least = SIZE_MAX;
  for (const Side& each : sides_) least = each.port.link() ? std::min(least, each.port.link()->mtu()) : least;
  if (least != SIZE_MAX) mtu_ = least;
}

Network::Side* Network::next_side(Instant now) {
  for (Side& side : sides_) {
    if (!side.frame.empty() || !side.port.link()) continue;
    side.frame = side.port.link()->receive();
    // A damaged counter must not hold its side up.
    const bool may_wait = sides_.size() > 1 && envelope_.broadcasts_skipped(side.frame) > 0;
    if (may_wait && !envelope_.is_authentic(side.frame)) return &side;
  }
  if (sides_.size() == 1) return sides_[0].frame.empty() ? nullptr : &sides_[0];

  // Between equals the sides take turns, so that neither ring fills.
  Side* first = &sides_[1 - last_opened_];
  Side* second = &sides_[last_opened_];
  const auto rank = [&](const Side* side) {
    return side->frame.empty() ? INT64_MAX : envelope_.broadcasts_skipped(side->frame).value_or(0);
  };
  if (rank(second) < rank(first)) std::swap(first, second);
  if (!first->frame.empty() && rank(first) > 0 && second->frame.empty() && should_wait(now, *second))
    return nullptr;
  if (first->frame.empty() || rank(first) >= 0) waits_until_.reset();
  return first->frame.empty() ? nullptr : first;
}

bool Network::should_wait(Instant now, Side& other) {
  if (!other.is_timely) return false;
  if (!waits_until_) waits_until_ = now + most_skew_;
  other.is_timely = now < *waits_until_;
  return other.is_timely;
}

std::optional<frame::Message> Network::open(Instant now, Side& side) {
  const Bytes frame = std::exchange(side.frame, {});
  last_opened_ = side.number;
  if (sides_.size() > 1) {
    if (const auto skipped = envelope_.broadcasts_skipped(frame))
      side.is_timely |= *skipped >= -kTimelyFrames;
  }
  const std::uint64_t copies = envelope_.copies();
  auto message = envelope_.open(frame, side.number);
  if (message || envelope_.copies() > copies) side.heard = now;
  return message;
}

void Network::send(NodeId to, frame::Kind kind, Bytes head, Bytes tail) {
  std::array<MutableBytes, frame::kSides> rooms{};
  for (Side& side : sides_) {
    Link* link = side.port.link();
    const bool fits = link && head.size() + tail.size() <= frame::max_body(link->mtu());
    if (fits) rooms[side.number] = link->reserve();
    oversized_ += link && !fits;
  }
  const std::size_t size = envelope_.seal(to, kind, head, tail, rooms);
  for (Side& side : sides_) {
    if (!rooms[side.number].empty()) side.port.link()->queue(size);
  }
  has_unflushed_ = true;
}

void Network::flush() {
  if (!std::exchange(has_unflushed_, false)) return;
  for (Side& side : sides_) {
    if (side.port.link()) side.port.link()->flush();
  }
}

std::array<int, frame::kSides> Network::fds() const {
  std::array<int, frame::kSides> fds{-1, -1};
  for (const Side& side : sides_) {
    if (side.port.link() && side.frame.empty()) fds[side.number] = side.port.link()->fd();
  }
  return fds;
}

std::uint8_t Network::dead_sides() const {
  const Instant heard = std::max(sides_.front().heard, sides_.back().heard);
  std::uint8_t dead = 0;
  for (const Side& side : sides_)
    dead |= (!side.port.link() || side.heard < heard - kDeadAfter) << side.number;
  return dead;
}

std::uint64_t Network::ring_drops() const {
  std::uint64_t drops = 0;
  for (const Side& side : sides_) drops += side.port.ring_drops();
  return drops;
}

std::uint64_t Network::send_drops() const {
  std::uint64_t drops = oversized_;
  for (const Side& side : sides_) drops += side.port.send_drops();
  return drops;
}

}  // namespace tidecast::link
