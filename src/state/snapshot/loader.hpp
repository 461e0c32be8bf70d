#pragma once

#include <vector>

#include "snapshot/entry_loader.hpp"
#include "writes/bulk_applier.hpp"

namespace tidecast::snapshot {

// Gives the records that a snapshot omits, in order: some whole ones, of at most this many bytes. They stay
// valid until the next call.
using OmittedRecords = std::function<Bytes(std::uint64_t most)>;

// The table could not take what the stream holds. That says nothing against the stream.
struct TableError : Error {
  using Error::Error;
};

// Loads what follows a snapshot's preamble, block by block.
//
// An entry may be newer than the records that follow it, yet the end state is exact. The records after a
// key's last entry include every change that the entry lacks. If one of them puts or removes the key, the key
// is right from then on. Otherwise they are all patches to a value of the entry's size, and making them again
// in order leaves each byte as its last patch did. A key with no entry was absent at some moment of the scan,
// or shrank, so if it exists at the end, a record puts it. The discarded spans are the one entry that a
// record does not put whole, and they never shrink.
//
// Invariant: each key in the table has the size that it had in the source at point(). So a table never needs
// more room than its source did, however the stream is interleaved.
class Loader {  // NOLINT(clang-analyzer-optin.performance.Padding): its parts are aligned.
 public:
  // Helpers start only for a snapshot of over this many bytes.
  static constexpr std::uint64_t kLoadedAlone = 8 << 20;
  // They share a run of entries of about this many, which takes a millisecond without them.
  static constexpr std::size_t kRunBytes = 1 << 20;

  explicit Loader(table::Table& table, OmittedRecords omitted = {}, Helpers helpers = {})
      : table_(table), omitted_(std::move(omitted)), helpers_(std::move(helpers)), applier_(table) {}

  // Loads one block; the first clears the table. After the last, returns the end, whose number is published.
  // Throws on damage, or if the state's hash is not the one recorded, and TableError if it does not fit.
  std::optional<log::Point> load(const BlockReader::Block& block);
  // The same for several blocks of entries. Records that came between them may be replayed after them.
  void load_entries(std::span<const BlockReader::Block> blocks);
  // Loads the next block, or a run of entries and the block after it.
  std::optional<log::Point> step(const Source& source);
  // For whole records that the caller has verified, in place of a block of them.
  void replay(Bytes records);
  // Does a little of what the table has put off. False if there was none left.
  bool settle();
  // Whether runs of blocks load faster than single ones.
  bool has_help() const { return helpers_.count > 0 && loaded_ >= kLoadedAlone; }
  // How far the records have been replayed. Empty before the first block.
  const std::optional<log::Point>& point() const { return replayed_; }

 private:
  // Null unless it has helpers, and they are not resting.
  Gang* gang();
  bool replay_in_bulk(Bytes records);
  void put(const table::Key& key, const table::Entry& entry);
  table::Visitor putter();
  void replay_records(Bytes block);
  void replay_omitted();
  [[noreturn]] void fail_to_replay(Bytes records) const;
  [[noreturn]] void fail_to_fit() const;
  log::Point finish(const End& end);

  table::Table& table_;
  OmittedRecords omitted_;
  const Helpers helpers_;
  std::optional<Gang> gang_;
  writes::Applier applier_;
  std::unique_ptr<writes::BulkApplier> bulk_;
  std::uint64_t owed_ = 0;                              // Bytes of omitted records that have been put off.
  std::uint64_t loaded_ = 0, loaded_since_replay_ = 0;  // Bytes of entries.
  BlockReader blocks_;
  std::vector<Buffer> bodies_;  // Of the blocks that step() has read.
  std::optional<log::Point> replayed_;
  EarlyEntries early_;
  EntryLoader entries_{table_, early_};
};

}  // namespace tidecast::snapshot
