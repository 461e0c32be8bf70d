#pragma once

#include <set>

#include "bulk/rows.hpp"

namespace tidecast::bulk {

// The layouts that an export brings. The primary takes one at a time, so whatever would make it refuse a
// later one is looked for before the first is sent.
class NewLayouts {
 public:
  // The reader's options have the cluster's rules.
  NewLayouts(const client::Cluster& nodes, const RowReader& reader) : nodes_(nodes), reader_(reader) {}

  // Each takes all that the input has declared so far, and skips those that it was given before. The first
  // returns false if an unfinished import keeps it from seeing whether some have keys.
  bool check(std::span<const Layout> declared);
  void declare(std::span<const Layout> declared);

 private:
  client::Cluster nodes_;
  const RowReader& reader_;
  std::set<std::string> checked_;  // Patterns.
  std::size_t sent_ = 0;
};

}  // namespace tidecast::bulk
