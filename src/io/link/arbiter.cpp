#include "link/arbiter.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::link {
namespace {

// A side that is further behind than a full batch would make every loss on the other cost a whole wait.
constexpr std::int64_t kTimelyFrames = 32;

}  // namespace

Arbiter::Arbiter(std::size_t sides, const Times& times, const frame::Keyring& keys, NodeId node,
                 Incarnation incarnation)
    : times_(times), envelope_(keys, node, incarnation, {}), losses_(2 * times.dead_after) {
  require(sides > 0 && sides <= frame::kSides, "a node has one interface or two");
  while (sides_.size() < sides) sides_.push_back({sides_.size()});
}

void Arbiter::set_link(std::size_t side, Link* link, const frame::Mac& mac) {
  if (std::exchange(sides_[side].link, link) != link) sides_[side].frame = {};
  envelope_.set_source(side, mac);
  std::size_t least = SIZE_MAX;
  for (const Side& each : sides_) least = each.link ? std::min(least, each.link->mtu()) : least;
  if (least != SIZE_MAX) mtu_ = least;
}

void Arbiter::start_listening(Instant now) {
  for (Side& side : sides_) side.heard = now;
}

Arbiter::Side* Arbiter::next_side(Instant now) {
  for (Side& side : sides_) {
    if (!side.frame.empty() || !side.link) continue;
    side.frame = side.link->receive();
    // A damaged counter must not hold its side up.
    const bool may_wait = sides_.size() > 1 && envelope_.broadcasts_skipped(side.frame) > 0;
    if (may_wait && !envelope_.is_authentic(side.frame)) {
      cover<"two networks: a frame that is ahead is damaged">();
      return &side;
    }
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

bool Arbiter::should_wait(Instant now, Side& other) {
  if (!other.is_timely) return false;
  if (!waits_until_) waits_until_ = now + times_.most_skew;
  other.is_timely = now < *waits_until_;
  if (!other.is_timely) cover<"two networks: the other side is waited for in vain">();
  return other.is_timely;
}

std::optional<frame::Message> Arbiter::open(Instant now, Side& side, const frame::Landing& landing) {
  const Bytes frame = std::exchange(side.frame, {});
  last_opened_ = side.number;
  if (sides_.size() > 1) {
    if (const auto skipped = envelope_.broadcasts_skipped(frame))
      side.is_timely |= *skipped >= -kTimelyFrames;
  }
  const std::uint64_t copies = envelope_.copies();
  auto message = envelope_.open(frame, side.number, landing);
  if (!message && envelope_.copies() == copies) return message;
  side.heard = now;
  if (sides_.size() > 1) {
    const auto header = load<frame::Header>(frame.data());
    if (frame::is_sampled(header)) losses_.count(now, header.sender, side.number, !message);
    if (header.kind == frame::Kind::beacon) {
      const std::size_t mtu = frame::mtu_for(header.body_size);
      widths_.count(side.number, mtu, !message);
      // A trial of a size that one side could not carry alone must fail, so that the primary's frames shrink.
      if (!widths_.fits(mtu)) return std::nullopt;
    }
  }
  return message;
}

void Arbiter::send(NodeId to, frame::Kind kind, Bytes head, Bytes tail, bool lends_tail) {
  const auto letters = envelope_.address(to, kind, head, tail);
  for (const Side& side : sides_) {
    Link* link = side.link;
    if (link == nullptr) continue;
    const frame::Letter& letter = letters[side.number];
    if (letter.header.body_size > frame::max_body(link->mtu())) {
      oversized_++;
      link->recall();  // It would not count this frame.
    } else if (!lends_tail || !link->lend(letter, envelope_.secrets())) {
      envelope_.seal(letter, link->reserve());
      link->queue(letter.frame_size());
    }
  }
  has_unflushed_ = true;
}

void Arbiter::flush() {
  if (!std::exchange(has_unflushed_, false)) return;
  for (const Side& side : sides_) {
    if (!side.link) continue;
    side.link->flush();
    has_unflushed_ |= side.link->has_unsent();
  }
}

bool Arbiter::is_backed_up() const {
  if (!has_unflushed_) return false;
  std::uint8_t backed_up = 0;
  for (const Side& side : sides_) backed_up |= (side.link && side.link->is_backed_up()) << side.number;
  return backed_up != 0 && (backed_up | dead_sides()) == (1 << sides_.size()) - 1;
}

void Arbiter::recall() {
  for (const Side& side : sides_) {
    if (side.link) side.link->recall();
  }
}

std::array<int, frame::kSides> Arbiter::fds() const {
  std::array<int, frame::kSides> fds{-1, -1};
  for (const Side& side : sides_) {
    if (side.link && side.frame.empty()) fds[side.number] = side.link->fd();
  }
  return fds;
}

std::uint8_t Arbiter::dead_sides() const {
  const Instant heard = std::max(sides_.front().heard, sides_.back().heard);
  std::uint8_t dead = 0;
  for (const Side& side : sides_)
    dead |= (!side.link || side.heard < heard - times_.dead_after) << side.number;
  return dead;
}

std::array<std::uint32_t, frame::kSides> Arbiter::lossy_from() const {
  const Instant heard = std::max(sides_.front().heard, sides_.back().heard);
  std::array<std::uint32_t, frame::kSides> from{};
  for (const Side& side : sides_) {
    const std::optional<NodeId> sender = losses_.lossy_sender(heard, side.number);
    if (sender && (dead_sides() >> side.number & 1) == 0) from[side.number] = *sender + 1;
  }
  return from;
}

}  // namespace tidecast::link
