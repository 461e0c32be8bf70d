// Decides what happens to each frame. Pure and seeded: the lab's switch and the simulator share it.
#pragma once

#include <array>
#include <vector>

#include "base/bytes.hpp"
#include "base/random.hpp"
#include "fault/change.hpp"

namespace tidecast::fault {

// What one receiver gets of one frame.
struct Fate {
  int copies = 1;                          // 0, 1 or 2.
  std::array<Duration, 2> delays{};        // Of each copy.
  std::optional<std::size_t> flipped_bit;  // In the first copy.

  void damage(MutableBytes first_copy) const;
};

// One thread only. Show it each frame with arrive(), then ask fate() for each of the frame's receivers.
//
// Injectors that are shown the same broadcast frames, with the same times, agree on the frames of a burst.
class Injector {
 public:
  // Injectors given the same seed draw different numbers if their `stream` differs.
  explicit Injector(std::uint64_t seed = 0, std::uint64_t stream = 0);

  void apply(const Change& change);
  // True when every frame would pass untouched, so that arrive() and fate() may be skipped.
  bool is_quiet() const { return rules_.empty() && bursts_.empty() && partitions_.empty(); }
  // Whether a partition stops `from` reaching `to`.
  bool is_cut(NodeId from, NodeId to) const;
  // Data frames that the longest burst has yet to drop.
  std::uint64_t burst_frames_left() const;

  // Injectors that see the same frames use `may_start_burst` to begin a burst with the same one.
  void arrive(Bytes frame, NodeId from, bool may_start_burst = true);
  Fate fate(NodeId to);

 private:
  struct PendingBurst : Burst {
    std::optional<NodeId> primary;  // Set once the burst has begun.
    int idle_heartbeats = 0;        // Since its last data frame.
  };

  void reseed(std::uint64_t seed);
  template <class T>
  const Rule* deciding(std::optional<T> Rule::* kind, NodeId to) const;
  bool strikes(std::optional<double> Rule::* kind, NodeId to);

  std::uint64_t stream_;
  Random random_{0};
  std::vector<Rule> rules_;
  std::vector<PendingBurst> bursts_;
  std::vector<Partition> partitions_;

  // Of the frame that arrived last.
  NodeId from_ = 0;
  std::size_t size_ = 0;
  NodeSet in_burst_;
};

}  // namespace tidecast::fault
