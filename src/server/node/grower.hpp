#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "table/table.hpp"

namespace tidecast::node {

// Raises a running node's `memory`. A thread of its own reserves the pages, slowly enough that no read
// notices. Only then does the table take the new size, which the node reports from then on.
class Grower {
 public:
  // That thread runs on `cores`, and calls `on_grown` with the new size.
  Grower(table::Table& table, std::span<const int> cores, std::function<std::uint64_t()> free_memory,
         std::function<void(std::uint64_t)> on_grown)
      : table_(table), cores_(cores), free_memory_(std::move(free_memory)), on_grown_(std::move(on_grown)) {}

  // For one thread. It takes the place of any growth under way, and returns at once. Throws if it is plain
  // already that the table cannot grow so far.
  void grow_to(std::uint64_t memory);
  // Any thread. The last growth failed on its way, and the log says why.
  bool has_failed() const { return has_failed_; }

 private:
  void expect_room_for(std::uint64_t memory) const;
  void run(std::uint64_t memory, const std::stop_token& stop);
  std::string describe_failure(std::uint64_t memory, const std::exception& cause) const;

  table::Table& table_;
  const std::span<const int> cores_;
  const std::function<std::uint64_t()> free_memory_;
  const std::function<void(std::uint64_t)> on_grown_;
  std::atomic<bool> has_failed_ = false;
  std::jthread thread_;
};

}  // namespace tidecast::node
