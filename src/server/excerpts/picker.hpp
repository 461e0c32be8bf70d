#pragma once

#include "base/prefix_map.hpp"
#include "groups/finder.hpp"
#include "snapshot/scanner.hpp"

namespace tidecast::excerpts {

// A snapshot's scan that leaves out most of the keys which no excerpt of some prefixes needs.
//
// If the node's groups cover all the prefixes, it reads only those. Otherwise, and from the moment that a
// group is refused, it goes through the table, and copies only the wanted entries. A key may then come twice.
// For one thread.
class Picker {
 public:
  Picker(const table::Table& table, std::span<const std::string> prefixes);

  static bool are_covered(const table::Table& table, std::span<const std::string> prefixes);

  // As a snapshot::Scan.
  std::optional<std::uint64_t> scan(std::uint64_t cursor, std::size_t bytes, const table::Visitor& visit);

 private:
  // Each is false if the table has refused for too long.
  bool read_groups(std::size_t bytes, const table::Visitor& visit);
  bool await_publication(Instant deadline) const;
  bool read_own_keys(Instant deadline, const table::Visitor& visit);

  const table::Table& table_;
  const table::View view_;
  groups::Finder finder_;
  PrefixMap<bool> wanted_;
  bool uses_groups_ = true;
  std::vector<groups::Search> searches_;  // That are left.
};

}  // namespace tidecast::excerpts
