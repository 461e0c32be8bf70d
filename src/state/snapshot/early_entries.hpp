#pragma once

#include <array>
#include <map>

#include "log/record.hpp"
#include "table/table.hpp"

namespace tidecast::snapshot {

// A loading snapshot's entries whose last write has not been replayed yet. They wait outside the table, since
// the removals that made room for them may be among the records to come.
class EarlyEntries {
 public:
  // Keeps a copy, in place of any earlier entry of that key.
  void hold(const table::BareKey& key, const table::Entry& entry);
  // Before these records are replayed. Drops the entries of the keys that they put, which the log gives
  // whole, and releases those up to their last write. Each of those has had its size since before them.
  void make_way(Bytes records, const table::Visitor& put);
  // Hands over the entries that were last written by `last` or earlier.
  void release(Sequence last, const table::Visitor& put);

 private:
  struct Held {
    Buffer value;
    Sequence written;
  };
  using ByKey = std::map<std::string, Held, std::less<>>;

  ByKey& in(table::Space space) { return spaces_.at(static_cast<std::size_t>(space)); }

  std::array<ByKey, 2> spaces_;
};

}  // namespace tidecast::snapshot
