#include "table/table.hpp"

#include <algorithm>

#include "table/once_head.hpp"
#include "table/spans.hpp"

namespace tidecast::table {
namespace {

// The index is at most four fifths full, and then only if every entry is of the smallest class.
std::uint64_t slots_for(std::uint64_t capacity) {
  return Table::limit(capacity) / Heap::kLeastCell * 5 / 4 + 8;
}

// Two more: for the discarded spans, and for an entry's new cell while its old one is still in use.
std::uint64_t pages_for(std::uint64_t capacity) { return Heap::pages_for(Table::limit(capacity)) + 2; }

Identity identity_for(std::uint64_t capacity) {
  if (capacity > Table::kMaxCapacity)
    fail("a table of {} bytes is too large: the limit is {} GiB", capacity, Table::kMaxCapacity >> 30);
  return {.slots = slots_for(capacity), .size = Table::footprint(capacity)};
}

Heap::SizeClass class_of(Shape shape) { return Heap::class_of(shape.entry_size()); }

std::uint64_t charge(const Key& key, Shape shape) {
  return is_spans_key(key) ? 0 : Heap::cost(class_of(shape));
}

void write_padded(std::byte* to, Bytes bytes) {
  if (bytes.empty()) return;
  std::memset(to + (bytes.size() - 1) / kBlock * kBlock, 0, kBlock);
  std::memcpy(to, bytes.data(), bytes.size());
}

}  // namespace

Table::Table(const std::filesystem::path& file, std::uint64_t capacity, const std::string& group)
    : Table(Memory(identity_for(capacity), file, group), capacity) {}

Table::Table(std::uint64_t capacity) : Table(Memory(identity_for(capacity)), capacity) {}

Table::Table(Memory memory, std::uint64_t capacity)
    : memory_(std::move(memory)),
      view_(memory_.data(), slots_for(capacity), footprint(capacity)),
      capacity_(capacity),
      heap_(heap_offset(view_.slots()), pages_for(capacity)) {}

std::uint64_t Table::cost(std::size_t key_size, std::size_t value_size) {
  return Heap::cost(Heap::class_of(kKeyOffset + round_up(key_size, kBlock) + round_up(value_size, kBlock)));
}

std::uint64_t Table::limit(std::uint64_t capacity) {
  return capacity + capacity / 256 + std::min<std::uint64_t>(capacity, 4 << 20);
}

std::uint64_t Table::footprint(std::uint64_t capacity) {
  return round_up(heap_offset(slots_for(capacity)) + pages_for(capacity) * Heap::kPageBytes + kTailBytes,
                  kHugePageBytes);
}

bool Table::put(const Key& key, Bytes value, Sequence by) {
  if (damaged_ || key.bytes.size() > kMaxKeyBytes || value.size() > kMaxValueBytes) return false;
  const Shape shape = Shape::of(key.space, key.bytes.size(), value.size());
  const View::Place old = view_.locate(key);
  const std::uint64_t used = used_ + charge(key, shape) - (old ? charge(key, old.shape) : 0);
  if (used > limit(capacity_) || (old && !subtract_hash(key, old))) return false;
  if (key.space == Space::system) once_bytes_ += used - used_;
  used_ = used;
  if (is_spans_key(key)) memory_.header().last_discarded.store(by.value, std::memory_order_relaxed);

  if (old && class_of(old.shape) == class_of(shape)) {
    write_value(at(old.offset), key, value, by);
    return true;
  }
  const std::uint64_t offset = heap_.next(class_of(shape));
  memory_.reserve(offset + shape.entry_size());
  // New entries come in runs, and the processor does not fetch ahead across pages.
  view_.prefetch<true>(offset + 2048, std::min<std::size_t>(shape.entry_size(), 512));
  mark_stripe(key.hash, by);
  write_padded(at(offset + kKeyOffset), to_bytes(key.bytes));
  write_value(at(offset), key, value, by);
  heap_.push(class_of(shape));
  set_slot(old.index, Slot::of(key.hash, offset));
  if (old) free_cell(old.offset, class_of(old.shape), by);
  if (!old && key.space == Space::user) ++keys_;
  if (!old && is_once_head(key)) ++once_names_;
  blank_ = false;
  return true;
}

void Table::remove(const Key& key, Sequence by) {
  const View::Place place = view_.locate(key);
  if (!place || damaged_ || !subtract_hash(key, place)) return;
  used_ -= charge(key, place.shape);
  if (key.space == Space::user) --keys_;
  if (key.space == Space::system) once_bytes_ -= charge(key, place.shape);
  if (is_once_head(key)) --once_names_;
  mark_stripe(key.hash, by);
  free_slot(place.index, by);
  free_cell(place.offset, class_of(place.shape), by);
}

void Table::mark_stripe(std::uint64_t key_hash, Sequence by) {
  memory_.header().stripes[View::stripe_of(view_.home(key_hash))].store(by.value, std::memory_order_relaxed);
  fence<std::memory_order_release>();
}

void Table::write_value(std::byte* entry, const Key& key, Bytes value, Sequence by) {
  const Shape shape = Shape::of(key.space, key.bytes.size(), value.size());
  poke(entry, by.value);
  fence<std::memory_order_release>();
  write_padded(entry + shape.value_offset(), value);
  const std::uint64_t hash = hash_entry(key.hash, entry, shape);
  poke(entry + kShapeOffset, shape.plus(hash).bits);
  hash_ += hash;
}

bool Table::subtract_hash(const Key& key, const View::Place& place) {
  const std::uint64_t hash = hash_entry(key.hash, at(place.offset), place.shape);
  damaged_ |= !place.shape.agrees_with(hash);
  if (!damaged_) hash_ -= hash;
  return !damaged_;
}

// What moves is checked on the way, since it may move out of scrub()'s path.
void Table::free_cell(std::uint64_t offset, Heap::SizeClass size_class, Sequence by) {
  ++cells_freed_;  // Even if it meets damage: the index has left this cell.
  if (const std::uint64_t last = heap_.last(size_class); last != offset) {
    const auto moving = verify_entry(last);
    if (!moving) {
      damaged_ = true;
      return;
    }
    const auto& [key, place] = *moving;
    mark_stripe(key.hash, by);
    std::memcpy(at(offset), at(last), place.shape.entry_size());
    set_slot(place.index, Slot::of(key.hash, offset));
  }
  heap_.pop(size_class);
}

void Table::free_slot(std::uint64_t index, Sequence by) {
  const auto distance = [this](std::uint64_t from, std::uint64_t to) {
    return to >= from ? to - from : to + view_.slots() - from;
  };
  std::uint64_t hole = index;
  for (std::uint64_t next = view_.after(index); next != index; next = view_.after(next)) {
    const Slot slot = view_.slot(next);
    if (slot.empty()) break;
    const std::optional<Key> key = key_of(slot);
    damaged_ |= !key;
    if (!key || distance(view_.home(key->hash), next) < distance(hole, next)) continue;
    mark_stripe(key->hash, by);
    set_slot(std::exchange(hole, next), slot);
  }
  set_slot(hole, {});
}

void Table::discard(Sequence first, Sequence last) {
  const Key key(Space::system, kSpansKey);
  Bytes known = find(key).value_or(Entry{}).value;
  if (last < first || covers(known, {first, last})) return;

  std::vector<Span> spans{{first, last}};
  while (const std::optional<Span> span = take<Span>(known)) spans.push_back(*span);
  std::ranges::sort(spans, {}, &Span::last);
  // Joining the oldest two refuses the ancient numbers between them too, which is safe.
  if (spans.size() > kMaxSpans) {
    spans[1].first = std::min(spans[0].first, spans[1].first);
    spans.erase(spans.begin());
  }
  damaged_ |= !put(key, std::as_bytes(std::span(spans)), spans.back().last);
}

bool Table::is_discarded(Sequence sequence) const {
  const std::optional<Entry> spans = find({Space::system, kSpansKey});
  return spans && covers(spans->value, {sequence, sequence});
}

void Table::serve_until(Instant deadline, Instant proven) {
  memory_.header().proven_ns.store(proven.time_since_epoch().count(), std::memory_order_relaxed);
  memory_.header().deadline_ns.store(deadline.time_since_epoch().count(), std::memory_order_release);
}

Instant Table::deadline() const {
  return Instant(Duration(view_.header().deadline_ns.load(std::memory_order_relaxed)));
}

void Table::set_condition(Condition condition) {
  // A store would take the line from every reader.
  if (condition != this->condition()) memory_.header().condition.store(condition, std::memory_order_relaxed);
}

Condition Table::condition() const { return view_.header().condition.load(std::memory_order_relaxed); }

void Table::withdraw(Condition condition) { memory_.header().withdraw(condition); }

void Table::clear() {
  clears_.fetch_add(1);
  withdraw(Condition::loading);
  if (!blank_ || damaged_) {
    std::memset(at(kIndexOffset), 0, view_.slots() * kSlotBytes);
    for (auto& stripe : memory_.header().stripes) stripe.store(0, std::memory_order_relaxed);
  }
  memory_.header().last_discarded.store(0, std::memory_order_relaxed);
  publish({});
  heap_.clear();
  ++cells_freed_;
  hash_ = used_ = keys_ = once_names_ = once_bytes_ = 0;
  blank_ = true;
  damaged_ = false;
  scrub_ = {.rounds = scrub_.rounds};
}

}  // namespace tidecast::table
