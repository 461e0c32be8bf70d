#pragma once

#include <deque>

#include "base/clock.hpp"
#include "frame/envelope.hpp"
#include "link/port.hpp"

namespace tidecast::link {

// Messages over one interface, or over two that lead to separate networks, as an A and a B market-data feed
// do. The node's thread only.
//
// Every frame leaves on both sides, and whichever copy comes first is delivered. A broadcast that overtakes a
// missing one waits a moment for the other side to bring that, so loss on one side opens no gap.
class Network {
 public:
  // One for each side. `most_skew` is the longest wait for the other side. Throws if none can be opened.
  Network(std::span<const Options> sides, Duration most_skew, std::span<const int> cores,
          const Port::Warn& warn, const frame::Keyring& keys, NodeId node, Incarnation incarnation);

  // Gives `deliver` the messages among the next `most` frames. Returns how many frames there were.
  template <class Deliver>
  int receive(Instant now, int most, Deliver deliver) {
    refresh();
    int frames = 0;
    for (; frames < most; frames++) {
      Side* side = next_side(now);
      if (side == nullptr) break;
      if (const auto message = open(now, *side)) deliver(*message);
    }
    return frames;
  }

  // Frames may wait until flush().
  void send(NodeId to, frame::Kind kind, Bytes head, Bytes tail);
  void flush();

  // After a receive() that found nothing: sleep until one of these is readable, or until wakeup(). Some are
  // -1.
  std::array<int, frame::kSides> fds() const;
  Instant wakeup() const { return waits_until_.value_or(Instant::max()); }

  // The least of the sides that are open.
  std::size_t mtu() const { return mtu_; }
  // Bit 0 for the first side and bit 1 for the second: it cannot be opened, or is silent while the other is
  // not.
  std::uint8_t dead_sides() const;
  std::uint64_t ring_drops() const;
  std::uint64_t send_drops() const;
  frame::Envelope& envelope() { return envelope_; }
  const frame::Envelope& envelope() const { return envelope_; }

 private:
  struct Side {
    Side(std::size_t number, const Options& options, std::span<const int> cores, const Port::Warn& warn)
        : number(number), port(options, cores, warn) {}

    const std::size_t number;
    Port port;
    Bytes frame;             // Received, and not yet opened.
    bool is_timely = false;  // It keeps up with the other side, so it is worth waiting for.
    Instant heard{};
  };

  void refresh();
  void take_addresses(Side& side);
  // The side whose frame should be opened next. Null if there is none, or if it should wait.
  Side* next_side(Instant now);
  bool should_wait(Instant now, Side& other);
  std::optional<frame::Message> open(Instant now, Side& side);

  const Duration most_skew_;
  std::deque<Side> sides_;
  frame::Envelope envelope_;
  std::size_t mtu_ = 0;
  std::size_t last_opened_ = 0;
  std::optional<Instant> waits_until_;
  std::uint64_t oversized_ = 0;
  bool has_unflushed_ = false;
};

}  // namespace tidecast::link
