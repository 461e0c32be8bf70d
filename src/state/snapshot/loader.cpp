#include "snapshot/loader.hpp"

#include "base/error.hpp"
#include "legacy/snapshots.hpp"

namespace tidecast::snapshot {
namespace {

// Omitted records are put off until they make a run worth sharing among threads. That is once this share of
// the capacity has come in entries, which bounds those that are early meanwhile.
constexpr std::uint64_t kRunsToFill = 1024;
constexpr std::size_t kMostInRun = 64;  // Blocks, each of which keeps a buffer.
// Fewer bytes of entries, or of records, are not worth sharing.
constexpr std::size_t kLeastSharedEntries = 128 * 1024, kLeastSharedRecords = 24 * 1024;

}  // namespace

std::optional<log::Point> Loader::load(const BlockReader::Block& block) {
  const BlockKind kind = block.kind;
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
    case BlockKind::entries: load_entries({&block, 1}); return std::nullopt;
    case BlockKind::records: replay_records(block.body); return std::nullopt;
    case BlockKind::omitted: owed_ += block.as<std::uint64_t>(); return std::nullopt;
    case BlockKind::end: return finish(block.as_end());
  }
  fail("the snapshot is malformed: it has a block of unknown kind {}", static_cast<std::uint32_t>(kind));
}

// Entries never pass records that the stream carries, since those may be larger than any run.
std::optional<log::Point> Loader::step(const Source& source) {
  std::vector<BlockReader::Block> run;
  std::uint64_t owed = 0;
  for (std::size_t bytes = 0;;) {
    if (bodies_.size() == run.size()) bodies_.emplace_back();
    const BlockReader::Block block = blocks_.read(source, bodies_[run.size()]);
    const bool joins = has_help() && (block.kind == BlockKind::entries || block.kind == BlockKind::omitted);
    if (joins && block.kind == BlockKind::entries) run.push_back(block);
    if (joins && block.kind == BlockKind::omitted) owed += block.as<std::uint64_t>();
    bytes += sizeof(BlockHeader) + block.body.size();
    if (joins && bytes < kRunBytes && run.size() < kMostInRun) continue;
    if (!run.empty()) load_entries(run);
    owed_ += owed;
    return joins ? std::nullopt : load(block);
  }
}

void Loader::load_entries(std::span<const BlockReader::Block> blocks) {
  if (loaded_since_replay_ >= table_.capacity() / kRunsToFill) replay_omitted();
  std::size_t bytes = 0;
  for (const BlockReader::Block& block : blocks) bytes += block.body.size();
  if (!entries_.load(blocks, replayed_->sequence, bytes < kLeastSharedEntries ? nullptr : gang()))
    fail_to_fit();
  loaded_since_replay_ += bytes;
  loaded_ += bytes;
}

Gang* Loader::gang() {
  if (!gang_ && has_help()) gang_.emplace("loader", helpers_);
  return gang_ && !gang_->is_resting() ? &*gang_ : nullptr;
}

bool Loader::settle() {
  if (!table_.settle_load()) return false;
  if (Gang* const helped = gang())
    helped->run(2 * helped->size(), [&](std::size_t) { table_.settle_load(); });
  return true;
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

void Loader::replay(Bytes records) {
  if (records.size() < kLeastSharedRecords || !gang()) return replay_records(records);
  if (!replay_in_bulk(records)) fail_to_replay(records);
}

bool Loader::replay_in_bulk(Bytes records) {
  if (!gang_) gang_.emplace("loader", helpers_);
  if (!bulk_) bulk_ = std::make_unique<writes::BulkApplier>(table_, true, *gang_);
  early_.make_way(records, putter());
  return bulk_->run(records, *replayed_);
}

void Loader::replay_omitted() {
  while (owed_ > 0) {
    const Bytes records = omitted_ ? omitted_(owed_) : Bytes{};
    if (records.empty()) fail("the snapshot needs the log after write {}", replayed_->sequence.value);
    if (!replay_in_bulk(records)) fail_to_replay(records);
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
  while (settle()) continue;
  if (!table_.end_load()) fail_to_fit();
  table_.publish(end.point.sequence);
  return end.point;
}

}  // namespace tidecast::snapshot
