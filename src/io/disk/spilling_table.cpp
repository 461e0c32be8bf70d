#include "disk/spilling_table.hpp"

#include "legacy/snapshots.hpp"
#include "snapshot/scanner.hpp"
#include "writes/misfits.hpp"

namespace tidecast::disk {
namespace {

using snapshot::BlockKind;
using table::Space;

// For what comes between two chances to spill. A table grows if that is not enough.
constexpr std::uint64_t kSlack = 8 << 20;
// The slots of so many keys are fetched together, so that the waits overlap.
constexpr std::size_t kBurst = 16;
// Bringing in a smaller value costs little more than finding its size.
constexpr std::size_t kLeastOwedBytes = 2048;

bool is_users(const writes::Plan::Step& step) { return step.changes_key() && step.space == Space::user; }

std::pair<table::BareKey, table::Entry> take_entry(Bytes& block) {
  const auto header = take<snapshot::EntryHeader>(block);
  if (!header || header->space > Space::system || header->key_size > kMaxKeyBytes ||
      header->value_size > kMaxValueBytes || header->key_size + header->value_size > block.size())
    fail("the snapshot holds a malformed entry");
  const Bytes key = block.first(header->key_size), value = block.subspan(key.size(), header->value_size);
  block = block.subspan(key.size() + value.size());
  return {{header->space, to_text(key)}, {value, header->written}};
}

std::unique_ptr<table::Table> make_table(std::uint64_t capacity) {
  auto table = std::make_unique<table::Table>(capacity);
  table->keep_to_one_thread();
  return table;
}

[[noreturn]] void fail_as_damaged() {
  throw snapshot::TableError("the table's memory changed while it was in use");
}

}  // namespace

SpillingTable::SpillingTable(std::filesystem::path folder, std::uint64_t budget)
    : budget_(budget), file_(std::move(folder)), table_(make_table(budget + kSlack)) {}

// Loader explains why the end state is exact. Room is no concern here, so no entry has to wait.
log::Point SpillingTable::load(const Source& source, const snapshot::OmittedRecords& omitted) {
  std::optional<log::Point> replayed;
  for (snapshot::BlockReader blocks;;) {
    const snapshot::BlockReader::Block block = blocks.read(source);
    if ((block.kind == BlockKind::start) == replayed.has_value())
      fail("the snapshot is malformed: its blocks are out of order");
    switch (block.kind) {
      case BlockKind::start: replayed = block.as_start(); continue;
      case BlockKind::entries: load_entries(block.body); continue;
      case BlockKind::records: replay(block.body, replayed.value()); continue;
      case BlockKind::omitted:
        for (auto owed = block.as<std::uint64_t>(); owed > 0;) {
          const Bytes records = omitted ? omitted(owed) : Bytes{};
          if (records.empty())
            fail("the snapshot needs the log after write {}", replayed.value().sequence.value);
          replay(records, replayed.value());
          owed -= records.size();
        }
        continue;
      case BlockKind::end: return finish(replayed.value(), block.as_end());
    }
    fail("the snapshot is malformed: it has a block of unknown kind {}",
         static_cast<std::uint32_t>(block.kind));
  }
}

void SpillingTable::load_entries(Bytes block) {
  spill_if_full();
  std::array<std::pair<table::BareKey, table::Entry>, kBurst> burst;
  while (!block.empty()) {
    std::size_t count = 0;
    for (; count < kBurst && !block.empty(); ++count) burst[count] = take_entry(block);
    for (const auto& [key, entry] : std::span(burst).first(count)) prefetch(table_->view().key(key));
    for (const auto& [key, entry] : std::span(burst).first(count)) {
      if (key.space == Space::user) bring_in(key.bytes);
      put(key, entry);
    }
  }
}

[[gnu::always_inline]] inline void SpillingTable::prefetch(const table::Key& key) const {
  table_->shadow().prefetch_to_index(key.hash);
  file_.prefetch(key.bytes);
}

void SpillingTable::replay(Bytes records, log::Point& replayed) {
  while (const auto record = log::take_intact_record(records)) {
    replayed.advance(*record);
    plan(*record);
    if (!run_plan(*record, true)) fail_as_damaged();
  }
  if (!records.empty()) fail("the snapshot is malformed: a block ends inside a record");
}

log::Point SpillingTable::finish(const log::Point& replayed, const snapshot::End& end) {
  if (end.point.position != replayed.position || end.point.sequence != replayed.sequence) {
    fail("the snapshot's records end at write {}, and its state at write {}", replayed.sequence.value,
         end.point.sequence.value);
  }
  if (hash() != end.hash &&
      !legacy::is_earlier_hash(end.hash, std::bind_front(&SpillingTable::for_each, this))) {
    fail("the snapshot's state at write {} has hash {:016x}, where its source had {:016x}",
         end.point.sequence.value, hash(), end.hash);
  }
  return end.point;
}

void SpillingTable::save(std::uint64_t capacity, const log::Point& applied, const Sink& sink) {
  pay_all();
  snapshot::write_preamble({capacity}, sink);
  snapshot::BlockWriter blocks;
  blocks.write(BlockKind::start, bytes_of(applied), sink);
  const snapshot::Scan of_file = [&](std::uint64_t cursor, std::size_t, const table::Visitor& visit) {
    return file_.scan(cursor, visit);
  };
  for (const snapshot::Scan& scan : {of_file, snapshot::Scan()}) {
    for (snapshot::Scanner scanner(*table_, snapshot::kChunkBytes, scan); !scanner.is_done();)
      scanner.write_chunk(blocks, sink);
  }
  blocks.write(BlockKind::end, bytes_of(snapshot::End{applied, hash()}), sink);
}

void SpillingTable::plan(const log::Record& record, const KeyTest& needed) {
  if (owed_.memory() > budget_) pay_all();
  spill_if_full();
  plan_.clear();
  to_owe_.clear();
  misfits_.clear();
  if (record.header.kind != log::RecordKind::writes) return;
  const std::optional<std::uint64_t> most_growth = plan_.add(record, table_->view());
  if (!most_growth) fail("malformed changes in the log record after write {}", record.header.previous.value);
  const std::uint64_t renewals = renewals_;
  for (std::span rest = plan_.steps(); !rest.empty() && !file_.is_empty();) {
    const std::span burst = rest.first(std::min(rest.size(), kBurst));
    rest = rest.subspan(burst.size());
    for (const writes::Plan::Step& step : burst) prefetch(step.hashed_key());
    for (const writes::Plan::Step& step : burst) {
      if (!is_users(step)) continue;
      const std::string_view key = step.hashed_key().bytes;
      if (step.is_patch() && !(needed && needed(key))) {
        reach_for_patch(key, std::size_t{step.offset} + step.size);
      } else {
        bring_in(key);
      }
    }
  }
  make_room(*most_growth);
  if (renewals != renewals_)
    require(plan_.make(record, table_->view()), "a plan can be made for a new table");
  if (owed_.is_empty()) return;
  plan_.drop_steps([&](const writes::Plan::Step& step) {
    if (!is_users(step) || !owed_.size_of(step.hashed_key().bytes)) return false;
    to_owe_.push_back(step);
    return true;
  });
}

bool SpillingTable::run_plan(const log::Record& record, bool skips_misfits) {
  for (const writes::Plan::Step& step : to_owe_) {
    if (!misfits_.contains(step.by))
      owed_.add(step.hashed_key().bytes, {step.by, step.offset, {step.bytes, step.size}});
  }
  return writes::Applier(*table_).run(record, plan_, skips_misfits);
}

const std::set<Sequence>& SpillingTable::prepare(const log::Record& record, const KeyTest& needed) {
  plan(record, needed);
  const auto may_misfit = [](const writes::Plan::Step& step) { return is_users(step) && step.is_patch(); };
  if (std::ranges::any_of(plan_.steps(), may_misfit)) misfits_ = writes::leave_out_misfits(plan_, *table_);
  return misfits_;
}

bool SpillingTable::apply(const log::Record& record, bool is_strict) {
  const bool is_done = writes::list_as_left_out(*table_, misfits_) && run_plan(record, !is_strict);
  if (table_->is_damaged()) fail_as_damaged();
  return is_done;
}

void SpillingTable::change(const writes::Change& change, Sequence by) {
  const table::BareKey key{Space::user, change.key};
  if (owed_.memory() > budget_) pay_all();
  spill_if_full();
  if (change.kind != writes::ChangeKind::patch) {
    bring_in(change.key);
  } else if (reach_for_patch(change.key, change.offset + change.bytes.size())) {
    return owed_.add(change.key, {by, change.offset, change.bytes});
  }
  if (change.kind == writes::ChangeKind::put) put(key, {change.bytes, by});
  if (change.kind == writes::ChangeKind::patch)
    std::ignore = table_->patch(key, change.offset, change.bytes, by);
  if (change.kind == writes::ChangeKind::remove) table_->remove(key, by);
  if (table_->is_damaged()) fail_as_damaged();
}

const table::Table& SpillingTable::table_with(std::string_view key) {
  spill_if_full();
  bring_in(key);
  return *table_;
}

void SpillingTable::bring_in(std::string_view key) {
  const std::optional<table::Entry> entry = file_.is_empty() ? std::nullopt : file_.take(key);
  if (entry) admit(key, *entry);
}

// Returns true if that key's value stays in the file, and can be owed a patch that ends there.
bool SpillingTable::reach_for_patch(std::string_view key, std::size_t end) {
  if (const std::optional<std::size_t> size = owed_.size_of(key)) {
    if (end > *size) bring_in(key);
    return end <= *size;
  }
  bool stays = false;
  const auto may_stay = [&](std::size_t size) {
    stays = size >= std::max(end, kLeastOwedBytes);
    if (stays) owed_.open(key, size);
    return stays;
  };
  if (const auto entry = file_.is_empty() ? std::nullopt : file_.take(key, std::cref(may_stay)))
    admit(key, *entry);
  return stays;
}

void SpillingTable::admit(std::string_view key, const table::Entry& entry) {
  const std::uint64_t whole_used = used(), whole_hash = stored_hash();
  put({Space::user, key}, entry);
  spilled_used_ = whole_used - table_->used();
  spilled_hash_ = whole_hash - table_->hash();
  owed_.pay(key, [&](const OwedPatches::Patch& patch) {
    if (!table_->patch({Space::user, key}, patch.offset, patch.bytes, patch.by)) fail_as_damaged();
  });
}

void SpillingTable::pay_all() {
  while (!owed_.is_empty()) {
    const std::string key = owed_.any_key();
    table_with(key);
    if (owed_.size_of(key)) fail_as_damaged();
  }
}

std::uint64_t SpillingTable::hash() {
  pay_all();
  return stored_hash();
}

void SpillingTable::put(const table::BareKey& key, const table::Entry& entry) {
  make_room(table::Table::cost(key.bytes.size(), entry.value.size()));
  if (!table_->put(key, entry.value, entry.written)) fail_as_damaged();
}

// Each spill copies the clients' records, so it waits for at least as much of users' entries.
void SpillingTable::spill_if_full() {
  const std::uint64_t kept = table_->totals().once_bytes, limit = kept + std::max(kept, budget_);
  if (table_->used() > limit) renew(limit + kSlack, true);
}

void SpillingTable::make_room(std::uint64_t bytes) {
  if (table_->used() + bytes > table_->capacity()) renew(2 * (table_->used() + bytes), false);
}

void SpillingTable::renew(std::uint64_t capacity, bool spills) {
  const std::uint64_t whole_used = used(), whole_hash = stored_hash();
  const std::unique_ptr<table::Table> old = std::exchange(table_, make_table(capacity));
  ++renewals_;
  const table::Visitor move = [&](const table::BareKey& key, const table::Entry& entry) {
    if (spills && key.space == Space::user) return file_.add(key.bytes, entry);
    require(table_->put(key, entry.value, entry.written), "a new table has room for what it keeps");
  };
  old->scan(0, SIZE_MAX, move);
  if (spills) file_.flush();
  spilled_used_ = whole_used - table_->used();
  spilled_hash_ = whole_hash - table_->hash();
}

void SpillingTable::for_each(const table::Visitor& visit) {
  pay_all();
  for (std::optional<std::uint64_t> cursor = 0; cursor;) cursor = file_.scan(*cursor, visit);
  table_->scan(0, SIZE_MAX, visit);
}

}  // namespace tidecast::disk
