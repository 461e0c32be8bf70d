#include "writes/shard.hpp"

#include "base/coverage.hpp"
#include "base/prefetch.hpp"

namespace tidecast::writes {

Shard::Shard(table::Table& table, const table::Shares& shares, std::size_t share, const Notices& notices)
    : store_(table.store(share)),
      undo_(table.rollback().log(share)),
      homes_(shares.slots(share)),
      notices_(notices),
      lookahead_(table),
      lots_{
          {{{store_, lookahead_}}, {{store_, lookahead_}}, {{store_, lookahead_}}, {{store_, lookahead_}}}} {
  lookahead_.set_intent(Intent::read);
}

void Shard::restart(std::uint64_t batch) {
  fetched_ = picked_ = begun_ = found_ = changed_ = batch;
  is_changing_ = is_stuck_ = false;
  report.found = report.changed = batch;
}

bool Shard::step() {
  if (is_stuck_) return false;
  if (is_changing_) {
    is_stuck_ = !change_rest();
  } else if (begun_ == found_ && begun_ <= changed_ + 1 && (fetched_ > begun_ || notice(begun_))) {
    is_stuck_ = !look_early();
  } else if (changed_ < found_ && has_orders()) {
    take_orders();
    is_stuck_ = begun_ > found_ && !(change(urgent_) && look_late());
  } else if (changed_ == found_ && begun_ > found_) {
    is_stuck_ = !look_late();
  } else {
    return false;
  }
  if (is_stuck_) report.found = report.changed = Report::kStuck;
  return true;
}

const Notice* Shard::notice(std::uint64_t batch) const {
  const Notice& slot = notices_[batch % notices_.size()];
  return slot.turn.load(std::memory_order_acquire) == batch + 1 ? &slot : nullptr;
}

// While it reads one batch's entries, those of the next travel, and so do the slots of the one after that.
bool Shard::look_early() {
  __builtin_prefetch(&orders);
  lookahead_.finish();
  if (picked_ == begun_) {
    fetch_slots();
    pick();
    lookahead_.finish();
  }
  if (fetched_ > picked_) pick();
  Lot& next = lot(begun_++);
  const bool is_found = next.keys.look(0, next.early) && (next.early < next.count || look_late());
  fetch_slots();
  return is_found;
}

void Shard::fetch_slots() {
  for (; fetched_ < begun_ + 2 && notice(fetched_); ++fetched_) {
    const std::span slots = notice(fetched_)->keys.slots;
    prefetch_lines(slots.data(), std::min(slots.size_bytes(), kPageBytes));
  }
}

// Whose a slot is cannot be predicted, so nothing here branches on it.
void Shard::pick() {
  const Draft::Keys all = notice(picked_)->keys;
  const table::View view = store_.view();
  if (own_.size() < all.slots.size()) own_.resize(all.slots.size());
  Draft::Index* const own = own_.data();
  std::size_t count = 0;
  for (std::size_t index = 0; index < all.slots.size(); ++index) {
    own[count] = index;
    count += view.home(all.slots[index].hash) - homes_.first < homes_.end - homes_.first;
  }

  Lot& next = lot(picked_);
  if (next.slots.size() < count) next.slots.resize(count);
  const std::span slots = std::span(next.slots).first(count);
  const std::span findings = next.keys.make_room(count);
  const Lot* const before = changed_ < picked_ ? &lot(picked_ - 1) : nullptr;
  SlotChains& changing = next.changing;
  changing.newest.fill(Draft::kNone);
  if (changing.older.size() < count) changing.older.resize(count);
  std::size_t early = 0, late = count;
  for (const Draft::Index index : std::span(own, count)) {
    const Draft::Slot& slot = all.slots[index];
    __builtin_prefetch(all.bytes.data() + slot.key);
    __builtin_prefetch(all.bytes.data() + slot.key + slot.key_size +
                       std::min<std::size_t>(slot.size, table::kMostUsualBytes) + table::kBlock);
    const Draft::Index left_by = before ? find_change_before(slot, all.bytes.data(), *before) : Draft::kNone;
    const bool is_late = left_by == kLate;
    late -= is_late;
    const std::size_t to = is_late ? late : early;
    early += !is_late;
    slots[to] = slot;
    findings[to].slot = index;
    findings[to].left_by = is_late ? Draft::kNone : left_by;
    if (!slot.is_read_only) changing.older[to] = std::exchange(changing.newest[changing.bucket(slot)], to);
  }
  next.bytes = all.bytes.data();
  next.early = early;
  next.late_keys = 0;
  for (const Draft::Slot& slot : slots.subspan(early)) next.late_keys |= bit_of(slot);
  next.count = count;
  next.keys.begin({slots, all.bytes, all.compactions, 0, all.layouts});
  lookahead_.aim_at(slots, all.bytes.data());
  ++picked_;
}

// kNone if the batch before leaves all that `slot` finds as it is. Otherwise that batch's one slot which has
// just the same word, or else kLate.
Draft::Index Shard::find_change_before(const Draft::Slot& slot, const std::byte* bytes,
                                       const Lot& before) const {
  constexpr std::size_t kMostLinks = 16, kWord = sizeof(std::int64_t);
  using Need = Draft::Need;
  Draft::Index found = Draft::kNone;
  std::size_t links = 0;
  for (Draft::Index at = before.changing.newest[before.changing.bucket(slot)]; at != Draft::kNone;
       at = before.changing.older[at]) {
    const Draft::Slot& other = before.slots[at];
    if (++links > kMostLinks) return kLate;
    if (other.hash != slot.hash) continue;
    if (other.need != Need::word || slot.need != Need::word) return kLate;
    // Only a patch has a slot of another size, and it needs no more than the size of the value.
    if (slot.size != kWord || slot.offset + kWord <= other.offset ||
        std::uint64_t{other.offset} + other.size <= slot.offset)
      continue;
    if (found != Draft::kNone || other.offset != slot.offset || other.size != kWord ||
        to_text({bytes + slot.key, slot.key_size}) != to_text({before.bytes + other.key, other.key_size}))
      return kLate;
    found = before.keys.findings()[at].slot;
  }
  return found;
}

void Shard::take_orders() {
  const std::span all = orders.changes;
  prefetch_lines(all.data(), all.size_bytes());
  prefetch_lines(orders.sums.data(), orders.sums.size_bytes());
  __builtin_prefetch(&notices_[fetched_ % notices_.size()]);
  undo_.retire(orders.applied);
  changes_.assign(all.begin(), all.end());
  // The sequencer has taken these lines, and is done with them.
  const std::span findings = lot(changed_).keys.findings();
  prefetch_lines<Intent::write>(findings.data(), findings.size_bytes() + 2 * kCacheLine);
  digest_ = lot(changed_).keys.digest_in(store_);
  made_ = urgent_ = 0;
  is_changing_ = true;
  const std::uint64_t late_keys = begun_ > found_ ? lot(found_).late_keys : 0;
  if (late_keys == 0) return;
  const auto is_urgent = [&, slots = lot(changed_).slots.data()](const Order& order) {
    return (bit_of(slots[order.slot]) & late_keys) != 0;
  };
  const auto others = std::ranges::copy_if(all, changes_.begin(), is_urgent).out;
  urgent_ = others - changes_.begin();
  std::ranges::remove_copy_if(all, others, is_urgent);
}

bool Shard::change(std::size_t end) {
  made_ += lot(changed_).keys.change(std::span(changes_).first(end).subspan(made_));
  return made_ == end;
}

bool Shard::look_late() {
  Lot& next = lot(found_);
  if (!next.keys.look(next.early, next.count)) return false;
  report.findings[found_ % 2] = next.keys.findings();
  report.found.store(++found_, std::memory_order_release);
  return true;
}

bool Shard::change_rest() {
  if (!change(changes_.size())) return false;
  is_changing_ = false;
  report.hash = store_.totals().hash;
  report.used = store_.totals().used;
  report.keys = store_.totals().keys;
  report.undo_bytes = undo_.bytes();
  report.digest = digest_;
  report.changed.store(++changed_, std::memory_order_release);
  return true;
}

bool Shard::finish_in(table::Store& store) {
  lookahead_.finish();
  if (!has_orders()) return true;
  cover<"crew: gathered with changes left">();
  report.digest = is_changing_ ? digest_ : lot(changed_).keys.digest_in(store);
  const std::span<const Order> left = is_changing_ ? std::span(changes_).subspan(made_) : orders.changes;
  return std::ranges::all_of(left,
                             [&](const Order& order) { return lot(changed_).keys.change_in(store, order); });
}

}  // namespace tidecast::writes
