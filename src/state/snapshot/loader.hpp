#pragma once

#include <vector>

#include "snapshot/blocks.hpp"
#include "writes/bulk_applier.hpp"

namespace tidecast::snapshot {

// Gives the records that a snapshot omits, in order: some whole ones, of at most this many bytes. They stay
// valid until the next call.
using OmittedRecords = std::function<Bytes(std::uint64_t most)>;

// Loads what follows a snapshot's preamble, block by block.
//
// An entry may be newer than the records that follow it, yet the end state is exact. The records after a
// key's last entry include every change that the entry lacks. If one of them puts or removes the key, the key
// is right from then on. Otherwise they are all patches to a value of the entry's size, and making them again
// in order leaves each byte as its last patch did. A key with no entry was absent at some moment of the scan,
// or shrank, so if it exists at the end, a record puts it. The discarded spans are the one entry that a
// record does not put whole, and they never shrink.
class Loader {
 public:
  explicit Loader(table::Table& table, OmittedRecords omitted = {})
      : table_(table), omitted_(std::move(omitted)), applier_(table) {}

  // Loads one block; the first clears the table. After the last, returns the end, whose number is published.
  // Throws on damage, or if the state's hash is not the one recorded.
  std::optional<log::Point> load(const BlockReader::Block& block);
  std::optional<log::Point> step(const Source& source) { return load(blocks_.read(source)); }
  // How far the records have been replayed. Empty before the first block.
  const std::optional<log::Point>& point() const { return replayed_; }

 private:
  struct Parsed {
    table::Key key;
    table::Entry entry;
  };

  void put_entries(Bytes block);
  void replay_records(Bytes block);
  void replay_omitted();
  log::Point finish(const End& end);

  table::Table& table_;
  OmittedRecords omitted_;
  writes::Applier applier_;
  std::optional<writes::BulkApplier> bulk_;  // For omitted records.
  std::uint64_t owed_ = 0;                   // Bytes of them that have been put off.
  std::uint64_t used_at_replay_ = 0;         // The table's, when none were.
  BlockReader blocks_;
  std::optional<log::Point> replayed_;
  std::vector<Parsed> entries_;
};

}  // namespace tidecast::snapshot
