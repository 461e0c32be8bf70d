#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "client/numbers_read.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::client {

// What a client has shown its program, and so what its reads must reflect. Any thread may call it.
class NumbersShown {
 public:
  std::uint64_t highest() const { return highest_; }

  // From a write, a failed guard, a claim, a feed or a mirror.
  void on_acknowledged(std::uint64_t number);

  // Replaces `numbers` with those that the next read must check. highest() may have risen over any of them
  // after it was discarded.
  void list(std::vector<std::uint64_t>& numbers) const;
  void on_served(std::span<const std::uint64_t> checked, std::uint64_t number);
  void on_served(std::span<const std::uint64_t> checked, std::span<const Reading> batch);
  // The program is told once. Carrying a discarded number on would refuse every later read.
  void on_discarded(std::uint64_t number);

 private:
  void file(std::uint64_t next = 0) const;

  std::atomic<std::uint64_t> highest_ = 0;
  // The highest of one stretch that is not yet in `acknowledged_`, and the last that was put there.
  mutable std::atomic<std::uint64_t> unfiled_ = 0, last_filed_ = 0;
  mutable std::mutex mutex_;  // Of the rest.
  NumbersRead read_;
  // Those that no read has checked. Only a promotion discards one, and then also the later ones in its
  // stretch of kLeastPromotionGap. So the highest of each stretch stands for the rest.
  mutable std::map<std::uint64_t, std::uint64_t> acknowledged_;
};

}  // namespace tidecast::client
