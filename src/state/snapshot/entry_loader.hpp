#pragma once

#include "base/gang.hpp"
#include "snapshot/blocks.hpp"
#include "snapshot/early_entries.hpp"

namespace tidecast::snapshot {

// Puts a snapshot's entries in a table. With a gang, its threads first read a block each, and then put one
// share's keys each. The order among blocks does not matter, since no record is replayed between them: two
// entries of one key that are both due are the same.
class EntryLoader {
 public:
  EntryLoader(table::Table& table, EarlyEntries& early) : table_(table), early_(early) {}

  // Those that were written after `replayed` are held as early. False if one does not fit. Throws on damage.
  [[nodiscard]] bool load(std::span<const BlockReader::Block> blocks, Sequence replayed, Gang* gang);

 private:
  struct Parsed {
    table::Key key;
    table::Entry entry;
  };
  using List = std::vector<Parsed>;
  struct alignas(2 * kCacheLine) Sorted {
    std::array<List, table::Shares::kMost> by_share;
    List others;  // Early ones, and the system's.
    std::uint64_t cost = 0;
  };
  struct alignas(2 * kCacheLine) Share {
    List due;
    List unreached;
    bool fits = true;
  };

  void sort(const BlockReader::Block& block, Sequence replayed, const table::Shares& shares,
            Sorted& to) const;
  void put_share(std::size_t number, table::Store& store, std::span<const Sorted> blocks);

  table::Table& table_;
  EarlyEntries& early_;
  std::vector<Sorted> sorted_;
  std::array<Share, table::Shares::kMost> shares_;
};

}  // namespace tidecast::snapshot
