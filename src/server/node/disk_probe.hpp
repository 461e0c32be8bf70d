#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <thread>

#include "base/clock.hpp"

namespace tidecast::node {

// Syncs a block in a voter's folder twice a second while its log does not, so that a disk which hangs or
// fails is known before a write or a restart depends on it.
class DiskProbe {
 public:
  DiskProbe(std::filesystem::path folder, std::span<const int> cores);
  // Does not wait for a disk that hangs.
  ~DiskProbe();

  // For the node's thread, with the log's count of syncs. How long the probe's present sync has taken, or
  // else its last one, unless the log has synced since.
  Duration lag(Instant now, std::uint64_t log_syncs);
  // Whether the disk failed the last try. It is then tried until it works, even while the log syncs.
  bool has_failed() const;

 private:
  struct State;
  const std::shared_ptr<State> state_;
  std::jthread thread_;
};

}  // namespace tidecast::node
