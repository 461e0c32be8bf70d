#include "replication/capacity.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"

namespace tidecast::replication {
namespace {

// A node that is down holds a rise back for this many times `probe`, a minute by default, in case it is only
// restarting with its old setting.
constexpr int kProbesRemembered = 600;

using Memories = std::map<NodeId, std::uint64_t>;

// Of the nodes that belong to the cluster: one with too little has been refused.
Memories memories_of(const Context& context, Instant now) {
  Memories memories{{context.settings.node, context.table.capacity()}};
  for (const auto& [node, entry] : context.directory.entries()) {
    const std::uint64_t memory = entry.report.memory;
    const bool is_recent = now - entry.heard < kProbesRemembered * context.timers().probe;
    if (is_recent && memory > 0 && memory >= context.log.end().capacity) memories.emplace(node, memory);
  }
  return memories;
}

}  // namespace

void expect_room_for(const Context& context, std::uint64_t capacity) {
  if (capacity <= context.table.capacity()) return;
  fail("the cluster's capacity is {} bytes, and this node's `memory` is only {}: raise it", capacity,
       context.table.capacity());
}

std::uint64_t next_capacity(const Context& context, Instant now, Instant elected) {
  const Memories memories = memories_of(context, now);
  std::vector<std::uint64_t> voters;
  for (const auto& [node, memory] : memories) {
    if (node < kVoters) voters.push_back(memory);
  }
  const bool has_heard_all = now - elected > context.timers().report_life();
  const std::uint64_t current = context.log.end().capacity;
  if (current == 0) {
    if (voters.size() < (has_heard_all ? kMajority : kVoters)) return 0;
    std::ranges::sort(voters, std::greater{});
    return voters[kMajority - 1];
  }
  const std::uint64_t least = std::ranges::min_element(memories, {}, &Memories::value_type::second)->second;
  return has_heard_all && voters.size() == kVoters && least > current ? least : 0;
}

std::optional<std::string> capacity_warning(const Context& context, Instant now) {
  const std::uint64_t capacity = context.log.end().capacity;
  const Memories memories = memories_of(context, now);
  std::vector<NodeId> larger, others;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    if (!memories.contains(voter)) others.push_back(voter);
  }
  for (const auto& [node, memory] : memories) (memory > capacity ? larger : others).push_back(node);
  if (capacity == 0 || larger.empty() || others.empty()) return std::nullopt;
  std::ranges::sort(others);
  return fmt::format("some nodes have more `memory` than the capacity, which rises once these do too: {}",
                     fmt::join(others, ", "));
}

std::uint64_t least_ring_size(const Context& context) {
  std::uint64_t least = context.log.ring_size();
  for (const auto& [node, entry] : context.directory.entries()) {
    if (node >= kVoters) break;
    if (entry.report.ring_size > 0) least = std::min(least, entry.report.ring_size);
  }
  return least;
}

}  // namespace tidecast::replication
