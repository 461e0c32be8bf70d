#pragma once

#include <vector>

#include "base/clock.hpp"
#include "frame/envelope.hpp"
#include "link/link.hpp"
#include "link/loss_meter.hpp"
#include "link/width_meter.hpp"

namespace tidecast::link {

// Messages over one link, or over two that lead to separate networks: the line arbitration of an A and a B
// market-data feed. It has no thread and no clock.
//
// Every frame leaves on both sides, and whichever copy comes first is delivered. A broadcast that overtakes a
// missing one waits a moment for the other side to bring that, so loss on one side opens no gap.
class Arbiter {
 public:
  struct Times {
    Duration most_skew;   // The longest wait for the other side.
    Duration dead_after;  // Of silence on one side, while the other is heard.
  };

  Arbiter(std::size_t sides, const Times& times, const frame::Keyring& keys, NodeId node,
          Incarnation incarnation);

  // Null while that side cannot be used.
  void set_link(std::size_t side, Link* link, const frame::Mac& mac);
  // Silence counts from here.
  void start_listening(Instant now);

  // Gives `deliver` the messages among the next `most` frames. Returns how many frames there were.
  template <class Deliver>
  int receive(Instant now, int most, Deliver deliver, const frame::Landing& landing = {}) {
    int frames = 0;
    for (; frames < most; frames++) {
      Side* side = next_side(now);
      if (side == nullptr) break;
      if (const auto message = open(now, *side, landing)) deliver(*message);
    }
    return frames;
  }

  // Frames may wait until flush().
  void send(NodeId to, frame::Kind kind, Bytes head, Bytes tail, bool lends_tail = false);
  void flush();
  // These mean what they do in Link. It is backed up only if each side that is not dead is, so a slow side
  // loses frames, and holds up no other.
  bool has_unsent() const { return has_unflushed_; }
  bool is_backed_up() const;
  void recall();

  // After a receive() that found nothing: sleep until one of these is readable, or until wakeup(). Some are
  // -1.
  std::array<int, frame::kSides> fds() const;
  Instant wakeup() const { return waits_until_.value_or(Instant::max()); }

  // The least of the sides that are open.
  std::size_t mtu() const { return mtu_; }
  // Bit 0 for the first side and bit 1 for the second: it cannot be opened, or is silent while the other is
  // not.
  std::uint8_t dead_sides() const;
  // For each side that is not dead: one more than the number of a node whose frames it keeps losing, or zero.
  std::array<std::uint32_t, frame::kSides> lossy_from() const;
  // Whether that side works, but brings only smaller frames than the other.
  bool is_narrow(std::size_t side) const { return widths_.is_narrow(side); }
  // Frames that were too large for a side.
  std::uint64_t oversized() const { return oversized_; }
  frame::Envelope& envelope() { return envelope_; }
  const frame::Envelope& envelope() const { return envelope_; }

 private:
  struct Side {
    std::size_t number;
    Link* link = nullptr;
    Bytes frame;             // Received, and not yet opened.
    bool is_timely = false;  // It keeps up with the other side, so it is worth waiting for.
    Instant heard{};
  };

  // The side whose frame should be opened next. Null if there is none, or if it should wait.
  Side* next_side(Instant now);
  bool should_wait(Instant now, Side& other);
  std::optional<frame::Message> open(Instant now, Side& side, const frame::Landing& landing);

  const Times times_;
  std::vector<Side> sides_;
  frame::Envelope envelope_;
  LossMeter losses_;
  WidthMeter widths_;
  std::size_t mtu_ = 0;
  std::size_t last_opened_ = 0;
  std::optional<Instant> waits_until_;
  std::uint64_t oversized_ = 0;
  bool has_unflushed_ = false;
};

}  // namespace tidecast::link
