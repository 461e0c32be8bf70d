#pragma once

#include <algorithm>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "base/raw_reader.hpp"

namespace tidecast::feed {

// Those that take this node's log records whole. An upgrade waits for them. Any thread.
class RawReaders {
 public:
  // One that has left may be on its way to another voter, so it counts for this long.
  static constexpr Duration kLinger = 5s;

  // The reader counts while this lasts.
  using Place = std::shared_ptr<const RawReader>;

  // Throws an Error for the client if the log may hold records that it does not take.
  void expect_fit(const RawReader& reader) const;
  // For one thread. The log's format never falls, though that of a frame may.
  void raise_format(Format format) { format_ = std::max(format_.load(), format); }

  Place enter(const RawReader& reader);
  // The one with the oldest format. For one thread, which it never makes wait.
  RawReader oldest(Instant now);

 private:
  struct Entry {
    RawReader reader;
    std::size_t places = 0;
    Instant left;
  };

  std::atomic<Format> format_ = kOldestFormat;
  std::mutex mutex_;
  std::list<Entry> entries_;  // One for each host and format.
  RawReader oldest_;          // As last found.
};

}  // namespace tidecast::feed
