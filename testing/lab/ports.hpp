// What the switch's workers share: its ports, and where each address was last seen.
#pragma once

#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "frame/header.hpp"
#include "lab/ingress.hpp"
#include "lab/rounds.hpp"

namespace tidecast::lab {

struct Port {
  // One send to a group's leader reaches the whole group, for much less than a send to each.
  enum class Group { none, leader, follower };

  std::optional<NodeId> node;  // Empty on a trunk.
  Group group = Group::none;
  // Broadcasts, on the ports where a primary can be. Every worker reads it, and feeds its own ports.
  std::unique_ptr<Ingress> shared;
  // All other frames. The port's worker alone reads it, and sends them wherever they go.
  std::unique_ptr<Ingress> own;
};

// Any thread. An address that loses its place to another is unknown again, which costs only a flood.
class AddressTable {
 public:
  void learn(const frame::Mac& mac, std::size_t port) {
    const std::uint64_t entry = number(mac) << kPortBits | port;
    auto& place = entries_[number(mac) % kEntries];
    if (place.load(std::memory_order_relaxed) != entry) place.store(entry, std::memory_order_relaxed);
  }

  std::optional<std::size_t> find(const frame::Mac& mac) const {
    const std::uint64_t entry = entries_[number(mac) % kEntries].load(std::memory_order_relaxed);
    if (entry == 0 || entry >> kPortBits != number(mac)) return std::nullopt;
    return entry % (1U << kPortBits);
  }

 private:
  static constexpr int kPortBits = 16;
  static constexpr std::size_t kEntries = kMaxNodes;  // The lab's addresses end in the node's number.

  static std::uint64_t number(const frame::Mac& mac) {
    std::uint64_t value = 0;
    for (const std::uint8_t byte : mac) value = value << 8 | byte;
    return value;
  }

  std::array<std::atomic<std::uint64_t>, kEntries> entries_{};
};

struct Ports {
  std::vector<Port> all;
  AddressTable addresses;
  SharedRounds rounds;
  // No burst starts with a frame that arrived earlier, by the wall clock.
  std::atomic<Instant> bursts_from;
};

}  // namespace tidecast::lab
