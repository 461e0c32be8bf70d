#pragma once

#include <fmt/ranges.h>

#include <atomic>

#include "client/connection.hpp"

namespace tidecast::client {

// Which voters have lately said that their disks are full, for the errors of writes that fail. Any thread.
class FullDisks {
 public:
  void on_info(const Fields& info) {
    if (const std::uint64_t node = info.number("node"); node < kVoters)
      until_[node] = info.number("disk_full") != 0 ? Clock::now() + kRemembered : Instant{};
  }

  // Adds them to `trouble`, unless it names some already.
  std::string explain(std::string trouble) const {
    std::vector<NodeId> voters;
    for (NodeId voter = 0; voter < kVoters; ++voter) {
      if (Clock::now() < until_[voter].load()) voters.push_back(voter);
    }
    if (voters.empty() || trouble.find(kCause) != std::string::npos) return trouble;
    return fmt::format("{}{}{} {}", trouble, kCause, voters.size() > 1 ? "s" : "", fmt::join(voters, ", "));
  }

 private:
  static constexpr Duration kRemembered = 10s;
  static constexpr std::string_view kCause = ", and the disk is full on voter";

  std::array<std::atomic<Instant>, kVoters> until_{};
};

}  // namespace tidecast::client
