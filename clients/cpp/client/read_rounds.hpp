#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "base/clock.hpp"
#include "client/result_block.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::client {

// Lets the lone reads of a client's threads share round trips. Any thread may call it.
//
// A few rounds may be on their way at once, and a read that finds a place free goes at once, by itself. The
// reads that come meanwhile form one round, which its first thread makes as a batch when a place is free.
class ReadRounds {
 public:
  static constexpr std::size_t kPlaces = 4;
  // A round that takes longer loses its place, so a slow or distant node delays no other read by more.
  static constexpr Duration kLongestHold = 500us;

  struct Read {
    Query query;
    ResultBlock &values, &reason;  // For its result.
    std::function<Reading()> alone;
    std::optional<Reading> result{};
  };
  using Together = std::function<std::span<const Reading>(std::span<const Query>)>;

  // Only the calling thread runs its `alone` and `together`.
  Reading read(Read& own, const Together& together);

 private:
  struct Round {
    std::vector<Read*> reads;
    std::atomic<int> is_over = 0;
  };
  class Place;

  static void make(Round& round, const Together& together) noexcept;

  std::mutex mutex_;
  std::condition_variable freed_;
  std::array<Instant, kPlaces> held_until_{};
  std::shared_ptr<Round> forming_;
};

}  // namespace tidecast::client
