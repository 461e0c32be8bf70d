#pragma once

#include <optional>

#include "base/random.hpp"
#include "lab/rounds.hpp"

namespace tidecast::bench {

// When a reader may use a core that it shares with replicas and their thread of the switch. On machines of
// their own they would not wait for it, so it comes last in each round, and stays until the next frame.
class LastTurn {
 public:
  LastTurn(const lab::Rounds& rounds, int core, std::size_t nodes)
      : rounds_(rounds), core_(rounds.cores.at(core)), nodes_(static_cast<int>(nodes)), random_(core) {}

  // Whether to make more reads, the first of which was due at `due`. Late reads keep a frame waiting if it
  // follows closely on the last, which makes flow control send fewer.
  bool may_read(Instant now, Instant due) {
    const bool may_stay = rounds_.broadcasts <= core_.broadcasts || (has_frame_ && now > due + kLate);
    const bool has_time = may_stay && now < core_.began.load() + kLongestRound;
    if (!has_time && now < last_read_ + kLongestPause) return false;
    last_read_ = now;
    return true;
  }

  // Call it after each yield. If the reader keeps coming before a node, it returns how long to sleep: threads
  // that yield keep their order, but one that wakes gets a new place.
  std::optional<Duration> on_resumed(Instant yielded, Instant now) {
    const std::uint64_t broadcasts = core_.broadcasts;
    has_frame_ = std::exchange(broadcasts_, broadcasts) != broadcasts;
    const Duration after_reader = core_.began.load() - yielded, before_reader = now - core_.ended.load();
    // Either one change of thread against the turns of all nodes, or at least one turn against the others.
    const bool is_last = after_reader * nodes_ < before_reader;
    misplaced_ = is_last ? 0 : misplaced_ + 1;
    if (misplaced_ < kMostMisplaced) return std::nullopt;
    misplaced_ = 0;
    return Duration(1 + random_.below(kLongestNap.count()));
  }

 private:
  // With one more batch, it is well under the widest gap between frames. Otherwise the replicas would look
  // busy at any pace, and reads would crowd out the writes.
  static constexpr Duration kLongestRound = 80us;
  static constexpr Duration kLate = 1ms;
  // Even a core with no time is read this often. Its nodes are the likeliest to refuse, and that must show.
  static constexpr Duration kLongestPause = 250us;
  static constexpr int kMostMisplaced = 8;
  static constexpr Duration kLongestNap = 20us;

  const lab::Rounds& rounds_;
  const lab::Rounds::Core& core_;
  int nodes_;
  Instant last_read_;
  std::uint64_t broadcasts_ = 0;
  bool has_frame_ = false;  // This round has brought one.
  int misplaced_ = 0;       // Rounds in a row.
  Random random_;
};

}  // namespace tidecast::bench
