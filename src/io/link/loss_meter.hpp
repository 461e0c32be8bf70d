#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "frame/header.hpp"

namespace tidecast::link {

// Finds a side that could not carry the cluster alone, while the other hides its losses. Every message leaves
// on both sides, so one that came on only one was lost by the other. Each sender is judged apart, or the
// primary's stream would hide a replica that is mute.
class LossMeter {
 public:
  // A verdict rests on at least that long, so that a side which is only late loses next to nothing.
  explicit LossMeter(Duration window) : window_(window) {}

  // `is_copy`: the other side has brought it already.
  void count(Instant now, NodeId node, std::size_t side, bool is_copy) {
    if (node >= senders_.size()) senders_.resize(node + 1);
    Sender& sender = senders_[node];
    if (is_silent(now, sender)) sender = {.tally = {.began = now}};
    sender.heard = now;
    Tally& tally = sender.tally;
    if (!is_copy && now - tally.began >= window_) {
      const std::array is_lossy{tally.is_lossy(0), tally.is_lossy(1)};
      if (tally.messages >= kLeastMessages || is_lossy[0] || is_lossy[1]) {
        sender.is_lossy = is_lossy;
        tally = {.began = now};
      }
    }
    tally.messages += !is_copy;
    tally.arrived[side]++;
  }

  // The first node from which that side is losing too much.
  std::optional<NodeId> lossy_sender(Instant now, std::size_t side) const {
    for (std::size_t node = 0; node < senders_.size(); node++) {
      if (senders_[node].is_lossy[side] && !is_silent(now, senders_[node])) return node;
    }
    return std::nullopt;
  }

 private:
  // Even a replica in a crowd sends so many in a second. A stray loss stays within the limit.
  static constexpr std::int64_t kLeastMessages = 10;
  // With one side left, a tenth of the repairs would be lost too, and reads be refused.
  static constexpr std::int64_t kMostLostPercent = 10;

  struct Tally {
    Instant began{};
    std::int64_t messages = 0;
    std::array<std::int64_t, frame::kSides> arrived{};

    bool is_lossy(std::size_t side) const {
      return 100 * (messages - arrived[side]) > kMostLostPercent * std::max(messages, kLeastMessages);
    }
  };
  struct Sender {
    Tally tally;
    Instant heard = Instant::min();
    std::array<bool, frame::kSides> is_lossy{};
  };

  bool is_silent(Instant now, const Sender& sender) const { return sender.heard < now - 2 * window_; }

  Duration window_;
  std::vector<Sender> senders_;  // By node number.
};

}  // namespace tidecast::link
