#include "table/viewer.hpp"

#include <algorithm>
#include <utility>

#include "table/spans.hpp"

namespace tidecast::table {
namespace {

// Keys whose misses are overlapped. More would push the first records out of the nearest cache.
constexpr std::size_t kKeysAtOnce = 48;

Range as_range(std::string_view key) { return {key}; }
Range as_range(const Range& range) { return range; }

// `size` is a multiple of a block, and not 0. A field or two takes no call and no branch on its size.
[[gnu::always_inline]] inline void copy_blocks(std::byte* to, const std::byte* from, std::size_t size) {
  if (size > 3 * kBlock) return racy_copy(to, from, size);
  for (const std::size_t at : {std::size_t{0}, size / (2 * kBlock) * kBlock, size - kBlock})
    racy_copy(to + at, from + at, kBlock);
}

// In a loop of its own, as in Viewer::prefetch().
[[gnu::always_inline]] inline void prefetch_slots(const View& view, const auto& group) {
  for (const auto& wanted : group) view.prefetch_slot(wanted.key.hash);
}

}  // namespace

void Viewer::move_to(const View& view) {
  view_ = view;
  for (Wanted& wanted : std::span(wanted_).first(wanted_count_)) {
    wanted.held = false;
    wanted.probed = 0;
  }
}

Reading Viewer::read(Instant now, std::uint64_t after, Reader::Keys keys) {
  start(1, std::min(keys.size(), kMaxReadKeys));
  add(tried_[0], after, keys);
  prefetch_slots(view_, std::span(wanted_).first(wanted_count_));
  prefetch(std::span(wanted_).first(wanted_count_));
  Reading reading;
  attempt(now, tried_[0], reading);
  return reading;
}

// Each group's slots are on their way while the group before is read.
std::span<Reading> Viewer::read(Instant now, std::span<const Query> queries) {
  std::size_t ranges = 0;
  for (const Query& query : queries) ranges += std::min(query.ranges.size(), kMaxReadKeys);
  start(queries.size(), ranges);

  std::size_t added = 0;
  const auto add_group = [&] {
    const std::size_t first = wanted_count_;
    for (const std::size_t end = wanted_count_ + kKeysAtOnce; added < queries.size() && wanted_count_ < end;
         ++added)
      add(tried_[added], queries[added].after, queries[added].ranges);
    prefetch_slots(view_, std::span(wanted_).subspan(first, wanted_count_ - first));
  };
  add_group();
  for (std::size_t next = 0; next < queries.size();) {
    const std::size_t group_end = added;
    prefetch(std::span(wanted_).first(wanted_count_).subspan(tried_[next].first));
    add_group();
    for (; next < group_end; ++next) attempt(now, tried_[next], readings_[next]);
  }
  return std::span(readings_).first(queries.size());
}

Reading Viewer::retry(Instant now, std::size_t query) {
  Reading reading;
  attempt(now, tried_[query], reading);
  return reading;
}

void Viewer::start(std::size_t queries, std::size_t ranges) {
  if (tried_.size() < queries) {
    tried_.resize(queries);
    readings_.resize(queries);
  }
  if (wanted_.size() < ranges) {
    wanted_.resize(ranges);
    values_.resize(ranges);
  }
  wanted_count_ = 0;
  spans_.copy_room = 0;
  copies_.clear();
}

template <class Part>
[[gnu::always_inline]] inline void Viewer::add(Tried& tried, std::uint64_t after,
                                               std::span<const Part> parts) {
  tried.first = wanted_count_;
  tried.count = 0;
  tried.after = after;
  tried.invalid = parts.size() > kMaxReadKeys ? "too_many_keys" : std::string_view();
  if (parts.size() > kMaxReadKeys) return;
  Wanted* wanted = wanted_.data() + wanted_count_;
  for (const Part& part : parts) {
    const Range range = as_range(part);
    if (range.key.size() > kMaxKeyBytes) [[unlikely]] {
      tried.invalid = "key_too_long";
      return;
    }
    want(range, *wanted++);
  }
  tried.count = parts.size();
  wanted_count_ += parts.size();
}

// Field by field: a copy of the whole would wait for the narrow stores that have just made it.
[[gnu::always_inline]] inline void Viewer::want(const Range& range, Wanted& wanted) const {
  wanted.key.bytes = range.key;
  wanted.key.hash = hash_key(Space::user, range.key);
  wanted.offset = range.offset;
  wanted.size = range.size;
  wanted.copy_room = 0;
  wanted.held = false;
}

template <class Part>
void Viewer::announce(std::span<const Part> parts) {
  __builtin_prefetch(&view_.header().deadline_ns);
  prefetch(announced_);
  announced_.clear();
  for (const Part& part : parts)
    if (as_range(part).key.size() <= kMaxKeyBytes) want(as_range(part), announced_.emplace_back());
  prefetch_slots(view_, std::span(announced_));
}
template void Viewer::announce(Reader::Keys);
template void Viewer::announce(Reader::Ranges);

// Loops this short let the processor translate many addresses at once.
[[gnu::always_inline]] inline void Viewer::prefetch(std::span<Wanted> group) const {
  const View view = view_;
  for (Wanted& wanted : group) {
    wanted.probed = view.probe(wanted.key.hash);
    wanted.entry = view.entry_in(wanted.probed);
  }
  for (const Wanted& wanted : group) __builtin_prefetch(view.at(wanted.entry));
  for (const Wanted& wanted : group)
    view.prefetch_entry(wanted.entry, wanted.key.bytes.size(), wanted.offset, wanted.size);
}

[[gnu::always_inline]] inline void Viewer::attempt(Instant now, Tried& tried, Reading& reading) {
  const auto refuse = [&](const Reading& refusal) { reading = refusal; };
  if (!tried.invalid.empty()) [[unlikely]]
    return refuse({.refusal = Refusal::invalid, .reason = tried.invalid});
  const Header& header = view_.header();
  const std::uint64_t generation = header.generation.load(std::memory_order_acquire);
  if (now.time_since_epoch().count() >= header.deadline_ns.load(std::memory_order_acquire)) [[unlikely]]
    return refuse(stale(view_, now));
  const std::uint64_t sequence = header.applied.load(std::memory_order_acquire);
  if (sequence < tried.after) [[unlikely]]
    return refuse({.refusal = Refusal::behind, .reason = "behind", .sequence = sequence});

  const bool may_keep = std::exchange(tried.generation, generation) == generation;
  const std::uint64_t held_at = std::exchange(tried.sequence, sequence);
  bool whole = true;
  for (std::size_t at = tried.first; at < tried.first + tried.count; ++at) {
    Wanted& wanted = wanted_[at];
    if (wanted.held && may_keep && !view_.changed_since(wanted.entry, wanted.key.hash, held_at)) continue;
    whole &= fetch(wanted, sequence, values_[at]);
  }
  const bool may_be_discarded =
      tried.after != 0 && tried.after <= header.last_discarded.load(std::memory_order_relaxed);
  const std::optional<bool> discarded = may_be_discarded ? is_discarded(tried.after, sequence) : false;
  if (!whole || !discarded || header.generation.load(std::memory_order_acquire) != generation) [[unlikely]]
    return refuse(stale(view_, now, kBusy));
  if (*discarded) [[unlikely]]
    return refuse({.refusal = Refusal::discarded, .reason = "discarded", .sequence = sequence});

  reading.refusal = Refusal::none;
  reading.reason = {};
  reading.age_us = 0;
  reading.sequence = sequence;
  reading.values = {values_.data() + tried.first, tried.count};
}

Reading Viewer::stale(const View& view, Instant now, std::string_view reason) {
  if (reason.empty()) reason = name(view.header().condition.load(std::memory_order_relaxed));
  const std::int64_t proven = view.header().proven_ns.load(std::memory_order_relaxed);
  const std::int64_t now_ns = now.time_since_epoch().count();
  const std::uint64_t age_us = proven > 0 && proven < now_ns ? (now_ns - proven) / 1000 : 0;
  return {.refusal = Refusal::stale, .reason = reason, .age_us = age_us};
}

// Copies the state at `sequence`. False if a later write has reached the key.
[[gnu::always_inline]] inline bool Viewer::fetch(Wanted& wanted, std::uint64_t sequence, Value& value) {
  const View::Place place = view_.locate(wanted.key, wanted.probed);
  wanted.entry = place.offset;
  if (place) [[likely]] {
    value.emplace(copy(wanted, place));
  } else {
    value.reset();
  }
  fence<std::memory_order_acquire>();
  return wanted.held = !view_.changed_since(wanted.entry, wanted.key.hash, sequence);
}

// Copies the whole blocks that hold the range.
[[gnu::always_inline]] inline std::string_view Viewer::copy(Wanted& wanted, const View::Place& place) {
  const std::size_t from = std::min<std::size_t>(wanted.offset, place.shape.value_size());
  const std::size_t size = std::min<std::size_t>(wanted.size, place.shape.value_size() - from);
  if (size == 0) return "";
  const std::size_t skipped = from % kBlock;
  const std::size_t copied = round_up(skipped + size, kBlock);
  if (copied > wanted.copy_room) [[likely]] {
    // Doubling bounds the room left behind by a value that grows between tries.
    wanted.copy_room = std::max<std::size_t>(copied, 2 * std::size_t{wanted.copy_room});
    wanted.copy = copies_.take(wanted.copy_room);
  }
  copy_blocks(wanted.copy, view_.at(place.offset + place.shape.value_offset() + from - skipped), copied);
  return to_text({wanted.copy + skipped, size});
}

// Empty if a write later than `sequence` has reached the discarded spans.
std::optional<bool> Viewer::is_discarded(std::uint64_t number, std::uint64_t sequence) {
  spans_.key = Key(Space::system, kSpansKey);
  spans_.size = kMaxValueBytes;
  Value spans;
  if (!fetch(spans_, sequence, spans)) return std::nullopt;
  return covers(to_bytes(spans.value_or("")), {{number}, {number}});
}

}  // namespace tidecast::table
