#pragma once

#include <deque>

#include "disk/options.hpp"
#include "wal/catalog.hpp"

namespace tidecast::disk {

// How much of its disk a voter gives to log that no start needs, and how long that lasts. No reader of the
// log has a say in it. One thread; does no I/O. See journal/retained-log.md.
class Retention {
 public:
  Retention(const Options& options, std::uint64_t segment_bytes);

  // In bytes of batches. `room` is what the log takes and what is free, less what checkpoints need.
  std::uint64_t bytes(const wal::Catalog& log, std::uint64_t room) const;
  // From now on, it takes no more than it would on the smallest disk.
  void give_up_share() { largest_share_ = 0; }

  // Call it often.
  void note_written(Instant now, wal::Catalog::Written written);
  // For how long a write stays in the log, at the rate of the last minute. Zero if that wrote nothing.
  std::chrono::milliseconds lasts(std::uint64_t room) const;

 private:
  std::uint64_t most_bytes(std::uint64_t room) const;

  const std::optional<std::uint64_t> records_;
  std::uint64_t largest_share_;
  std::deque<std::pair<Instant, wal::Catalog::Written>> samples_;
};

}  // namespace tidecast::disk
