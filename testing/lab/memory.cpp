#include "lab/memory.hpp"

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "lab/stand_ins.hpp"
#include "table/table.hpp"

namespace tidecast::lab {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;
constexpr std::uint64_t kMostByDefault = 512 * kMiB;
constexpr std::uint64_t kLeastByDefault = 16 * kMiB;
constexpr std::uint64_t kNodeOverhead = 48 * kMiB;  // Its retransmit buffer and rings, at their defaults.
constexpr std::uint64_t kMostKeptFrames = 256 * kMiB;
constexpr std::uint64_t kLargeReceiveRing = 150 * kMiB;

std::uint64_t meminfo(std::string_view label) {
  std::ifstream file("/proc/meminfo");
  std::string word;
  while (file >> word && word != label) continue;
  std::uint64_t kibibytes = 0;
  if (!(file >> kibibytes)) fail("cannot read {} in /proc/meminfo", label);
  return kibibytes << 10;
}

}  // namespace

std::uint64_t choose_memory(const Options& options) {
  const auto need = [&](std::uint64_t capacity) {
    double bytes = 0;
    for (const NodeId node : options.nodes) {
      const std::uint64_t own = options.is_stand_in(node) ? stand_in_memory(capacity) : capacity;
      bytes += static_cast<double>(table::Table::footprint(own) + table::Table::private_bytes(own) +
                                   std::min(own / 4, kMostKeptFrames) + kNodeOverhead);
      if (node >= kVoters && own > kMostByDefault) bytes += kLargeReceiveRing;
      if (options.has_memory_disk(node)) bytes += static_cast<double>(*options.memory_disks);
    }
    return bytes;
  };
  std::uint64_t capacity = options.memory.value_or(kMostByDefault);
  // Labs that are joined by trunks must agree, whatever their machines.
  if (!options.memory && options.network.trunks.empty()) {
    while (capacity > kLeastByDefault && 2 * need(capacity) > meminfo("MemTotal:")) capacity /= 2;
  }
  if (const std::uint64_t available = meminfo("MemAvailable:"); need(capacity) > available) {
    fail("{} nodes need {:.0f} MiB, and {} MiB are free: lower --memory or --replicas{}",
         options.nodes.size(), need(capacity) / kMiB, available / kMiB,
         options.memory_disks ? ", or --memory-disks" : "");
  }
  return capacity;
}

}  // namespace tidecast::lab
