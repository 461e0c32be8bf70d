#include "snapshot/loader.hpp"

#include "base/error.hpp"
#include "legacy/snapshots.hpp"

namespace tidecast::snapshot {
namespace {

// Omitted records are put off until they make a run worth sharing among threads. That is once this share of
// the capacity has come in entries, which bounds those that are early meanwhile.
constexpr std::uint64_t kRunsToFill = 1024;

bool is_well_formed(const EntryHeader& header, Bytes rest) {
  const bool is_in_limits = header.space == table::Space::system ||
                            (header.space == table::Space::user && header.value_size <= kMaxValueBytes &&
                             header.key_size <= kMaxKeyBytes);
  return is_in_limits && std::size_t{header.key_size} + header.value_size <= rest.size();
}

}  // namespace

std::optional<log::Point> Loader::load(const BlockReader::Block& block) {
  const auto [kind, body] = block;
  if ((kind == BlockKind::start) == replayed_.has_value()) {
    fail("the snapshot is malformed: its blocks are out of order");
  }
  if (kind != BlockKind::entries && kind != BlockKind::omitted) replay_omitted();
  switch (kind) {
    case BlockKind::start:
      replayed_ = block.as_start();
      table_.clear_for_load();
      table_.begin_load();
      return std::nullopt;
    case BlockKind::entries:
      if (loaded_since_replay_ >= table_.capacity() / kRunsToFill) replay_omitted();
      put_entries(body);
      loaded_since_replay_ += body.size();
      return std::nullopt;
    case BlockKind::records: replay_records(body); return std::nullopt;
    case BlockKind::omitted: owed_ += block.as<std::uint64_t>(); return std::nullopt;
    case BlockKind::end: return finish(block.as_end());
  }
  fail("the snapshot is malformed: it has a block of unknown kind {}", static_cast<std::uint32_t>(kind));
}

void Loader::put_entries(Bytes block) {
  entries_.clear();
  while (!block.empty()) {
    const auto header = take<EntryHeader>(block);
    if (!header || !is_well_formed(*header, block)) fail("the snapshot holds a malformed entry");
    entries_.push_back({table_.view().key(header->space, to_text(block.first(header->key_size))),
                        {block.subspan(header->key_size, header->value_size), header->written}});
    block = block.subspan(header->key_size + header->value_size);
  }
  // In one burst, so that the waits for their addresses' translations overlap.
  for (const Parsed& each : entries_) table_.shadow().prefetch_to_index(each.key.hash);
  // Records that were replayed may have brought a key already.
  for (const auto& [key, entry] : entries_) {
    if (const std::uint64_t place = table_.view().guess(key.hash))
      table_.view().prefetch_record<true>(place,
                                          table::Touch::start_of(key.bytes.size(), entry.value.size()));
  }
  for (const auto& [key, entry] : entries_)
    entry.written > replayed_->sequence ? early_.hold(key, entry) : put(key, entry);
}

void Loader::put(const table::Key& key, const table::Entry& entry) {
  if (!table_.store().put(key, entry.value, entry.written)) fail_to_fit();
}

table::Visitor Loader::putter() {
  return [this](const table::BareKey& key, const table::Entry& entry) { put(table_.view().key(key), entry); };
}

void Loader::replay_records(Bytes block) {
  const Bytes records = block;
  early_.make_way(records, putter());
  while (const auto record = log::take_intact_record(block)) {
    replayed_->advance(*record);
    if (!applier_.replay(*record)) fail_to_replay(records);
  }
  if (!block.empty()) fail("the snapshot is malformed: a block ends inside a record");
}

void Loader::replay_omitted() {
  while (owed_ > 0) {
    const Bytes records = omitted_ ? omitted_(owed_) : Bytes{};
    if (records.empty()) fail("the snapshot needs the log after write {}", replayed_->sequence.value);
    if (!bulk_) {
      const std::size_t threads = table_.has_one_thread() ? 1 : writes::BulkApplier::usual_threads();
      bulk_ = std::make_unique<writes::BulkApplier>(table_, true, threads);
    }
    early_.make_way(records, putter());
    if (!bulk_->run(records, *replayed_)) fail_to_replay(records);
    owed_ -= records.size();
  }
  loaded_since_replay_ = 0;
}

void Loader::fail_to_replay(Bytes records) const {
  // Decoding throws if the records are at fault.
  while (const auto record = log::take_record(records)) writes::for_each_write(*record, [](const auto&) {});
  fail_to_fit();
}

void Loader::fail_to_fit() const {
  if (table_.is_damaged()) throw TableError("the table's memory changed while the snapshot was loading");
  throw TableError(
      fmt::format("the snapshot does not fit in a table of {} bytes: raise `memory`", table_.capacity()));
}

log::Point Loader::finish(const End& end) {
  if (end.point.position != replayed_->position || end.point.sequence != replayed_->sequence) {
    fail("the snapshot's records end at write {}, and its state at write {}", replayed_->sequence.value,
         end.point.sequence.value);
  }
  early_.release({UINT64_MAX}, putter());
  if (table_.hash() != end.hash && !legacy::is_earlier_hash_of(table_, end.hash)) {
    fail("the snapshot's state at write {} has hash {:016x}, where its source had {:016x}",
         end.point.sequence.value, table_.hash(), end.hash);
  }
  if (!table_.end_load()) fail_to_fit();
  table_.publish(end.point.sequence);
  return end.point;
}

}  // namespace tidecast::snapshot
