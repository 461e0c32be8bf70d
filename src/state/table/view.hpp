#pragma once

#include <algorithm>
#include <bit>

#include "table/layout.hpp"
#include "table/vmclock.hpp"

namespace tidecast::table {

class Shadow;

// Finds entries in a table's memory, which it does not own. It stays within that memory whatever it holds.
class View {
 public:
  struct Place {
    std::uint64_t index = 0;   // Of the key's slot, or else of the slot where the search ended.
    std::uint64_t offset = 0;  // Of its entry. Zero if there is none.
    Shape shape;

    explicit operator bool() const { return offset != 0; }
  };

  View(const std::byte* base, std::uint64_t slots, std::uint64_t size)
      : base_(base), slots_(slots), last_entry_(size - kTailBytes) {}

  // For reads in the writer's process, which can then tell old bytes from current ones.
  View with(const Shadow* shadow) const {
    View shadowed = *this;
    shadowed.shadow_ = shadow;
    return shadowed;
  }
  const Shadow* shadow() const { return shadow_; }
  // The marker must outlive this view and its copies.
  void watch(const HoldMarker& marker) { hold_marker_ = &marker; }
  std::uint64_t hold_marker() const { return hold_marker_->load(std::memory_order_acquire); }

  // Whether the machine has been held, and the writer has yet to withdraw the deadline from before that.
  [[gnu::always_inline]] bool was_held() const {
    return hold_marker() != header().hold_marker.load(std::memory_order_acquire);
  }
  // Whether a read that began at `now` may be served. The writer withdraws before it takes a new marker.
  [[gnu::always_inline]] bool is_fresh(Instant now) const {
    return !was_held() &&
           now.time_since_epoch().count() < header().deadline_ns.load(std::memory_order_acquire);
  }

  const Header& header() const { return *reinterpret_cast<const Header*>(base_); }
  const std::byte* at(std::uint64_t offset) const { return base_ + offset; }
  std::uint64_t slots() const { return slots_; }
  std::uint64_t size() const { return last_entry_ + kTailBytes; }
  std::uint64_t first_entry() const { return heap_offset(slots_); }

  // Any thread. A hash holds for as long as secrets() stays what it was before the hash was taken.
  [[gnu::always_inline]] std::uint64_t hash(Space space, std::string_view bytes) const {
    return header().hasher.hash(space, bytes);
  }
  [[gnu::always_inline]] Key key(Space space, std::string_view bytes) const {
    return {space, bytes, hash(space, bytes)};
  }
  [[gnu::always_inline]] Key key(const BareKey& bare) const { return key(bare.space, bare.bytes); }
  std::uint64_t secrets() const { return header().secrets.load(std::memory_order_acquire); }

  // The order of the hashes is the same in every table, so listings go by it. This is a place in that order,
  // counted in slots.
  std::uint64_t rank(std::uint64_t key_hash) const { return scale(key_hash, slots_); }
  // The first slot for the run of kStripeSlots ranks that holds `rank`. Each run lies a secret stride after
  // the one before, round the index, so a listing does not show which are neighbours.
  [[gnu::always_inline]] std::uint64_t run_at(std::uint64_t rank) const {
    return scale(rank / kStripeSlots * header().stride.doubled(), slots_ / kStripeSlots) * kStripeSlots;
  }
  [[gnu::always_inline]] std::uint64_t home(std::uint64_t key_hash) const {
    return run_at(rank(key_hash)) + rank(key_hash) % kStripeSlots;
  }
  std::uint64_t after(std::uint64_t index) const { return index + 1 == slots_ ? 0 : index + 1; }
  std::uint64_t distance(std::uint64_t from, std::uint64_t to) const {
    return to >= from ? to - from : to + slots_ - from;
  }
  // Keys whose homes lie in one run of this many slots share a stripe, so one look at it covers the run.
  static constexpr std::uint64_t kStripeSlots = 8;
  static std::size_t stripe_of(std::uint64_t home) { return home / kStripeSlots % Header::kStripes; }
  std::uint64_t stripe(std::uint64_t home) const {
    return header().stripes[stripe_of(home)].load(std::memory_order_acquire);
  }
  static std::uint64_t slot_offset(std::uint64_t index) { return kIndexOffset + index * kSlotBytes; }
  Slot slot(std::uint64_t index) const { return {peek(at(slot_offset(index)))}; }
  // Any other empty slot is damaged.
  Slot vacant(std::uint64_t index) const {
    return Slot::vacant(peek(bytes_of(header().identity.vacant).data()), index);
  }
  bool is_vacant(Slot slot, std::uint64_t index) const { return slot.bits == vacant(index).bits; }

  // After a copy from `entry`, or after finding no entry (0) for the key: whether a write later than
  // `sequence` has reached the key. The stripe comes last, since it vouches that the entry was still this
  // key's.
  [[gnu::always_inline]] bool changed_since(std::uint64_t entry, std::uint64_t key_hash,
                                            std::uint64_t sequence) const {
    if (entry != 0) [[likely]] {
      if (peek(at(entry)) > sequence) return true;
      if (header().compacted.load(std::memory_order_acquire) <= sequence) [[likely]]
        return false;
    }
    return stripe(home(key_hash)) > sequence;
  }

  // False if the entry is over the size limit, or it or its line sums would reach outside the table.
  // Not a std::optional, which GCC builds on the stack at the cost of a stalled load.
  [[gnu::always_inline]] bool load_shape(std::uint64_t offset, Shape& shape) const {
    if (offset < kIndexOffset || offset > last_entry_) [[unlikely]]
      return false;
    shape = Shape::at(at(offset));
    return shape.value_size() <= kMaxValueBytes;
  }

  // False for a hole, and for sizes that no entry has.
  bool copy_key(std::uint64_t offset, KeyCopy& copy) const {
    if (!load_shape(offset, copy.shape) || copy.shape.key_size() > kMaxKeyBytes) return false;
    racy_copy(copy.bytes.data(), at(offset + kKeyOffset), round_up(copy.shape.key_size(), kBlock));
    return true;
  }

  [[gnu::always_inline]] bool holds(std::uint64_t offset, const Key& key, Shape& shape) const {
    return load_shape(offset, shape) && shape.has_key_of(Shape::of(key.space, key.bytes.size(), 0)) &&
           racy_equal(at(offset + kKeyOffset), key.bytes);
  }

  [[gnu::always_inline]] Place locate(const Key& key) const {
    const std::uint64_t first = home(key.hash);
    std::uint64_t index = first;
    do {
      const Slot candidate = slot(index);
      if (candidate.empty()) break;
      const std::uint64_t offset = candidate.offset();
      if (Shape shape; candidate.matches(key.hash) && candidate.is_even() && holds(offset, key, shape))
          [[likely]]
        return {index, offset, shape};
      index = after(index);
    } while (index != first);
    return {index, 0, {}};
  }

  Place locate(const BareKey& bare) const { return locate(key(bare)); }

  // The slot where locate() will most likely end, judged from the index alone.
  // It may be one of the zeros after the index.
  // One key in six is not in its home slot, so a group of slots is compared at once, with no branch.
  [[gnu::always_inline]] std::uint64_t probe(std::uint64_t key_hash) const {
    return probe(key_hash, home(key_hash));
  }
  [[gnu::always_inline]] std::uint64_t probe(std::uint64_t key_hash, std::uint64_t index) const {
    const __m256i group = peek_group(at(slot_offset(index)));
    const __m256i wanted =
        _mm256_set1_epi64x(static_cast<std::int64_t>(key_hash << Slot::kHashShift >> Slot::kHashShift));
    const __m256i ends =
        _mm256_cmpeq_epi64(_mm256_srli_epi64(group, Slot::kHashShift), wanted) |
        _mm256_cmpeq_epi64(_mm256_slli_epi64(group, 64 - Slot::kOffsetBits), _mm256_setzero_si256());
    if (const unsigned found = _mm256_movemask_pd(_mm256_castsi256_pd(ends))) [[likely]]
      return index + std::countr_zero(found);
    return probe_further(key_hash, index);
  }

  // locate(), which first tries the slot that probe() gave at any earlier time.
  [[gnu::always_inline]] Place locate(const Key& key, std::uint64_t probed) const {
    const std::uint64_t offset = entry_in(probed);
    if (Shape shape; offset != 0 && holds(offset, key, shape)) [[likely]]
      return {probed, offset, shape};
    return locate(key);
  }

  // The offset that locate() will most likely find. Zero if there is none.
  [[gnu::always_inline]] std::uint64_t guess(std::uint64_t key_hash) const {
    return entry_in(probe(key_hash));
  }
  [[gnu::always_inline]] std::uint64_t entry_in(std::uint64_t index) const {
    const Slot named = slot(index);
    return named.offset() <= last_entry_ && named.is_even() ? named.offset() : 0;
  }

  [[gnu::always_inline]] void prefetch_slot(std::uint64_t key_hash) const { prefetch_home(home(key_hash)); }
  [[gnu::always_inline]] void prefetch_home(std::uint64_t index) const {
    const std::byte* const group = at(slot_offset(index));
    __builtin_prefetch(group);
    __builtin_prefetch(group + (kGroupSlots - 1) * kSlotBytes);
  }

  [[gnu::always_inline]] void prefetch_stripe(std::uint64_t home) const {
    __builtin_prefetch(&header().stripes[stripe_of(home)], 1);
  }

  // The start of a whole record, with no branch on its size. The processor's own prefetcher takes over in a
  // longer run.
  template <bool kForWriting = false>
  [[gnu::always_inline]] void prefetch_record(std::uint64_t offset, std::size_t size,
                                              std::size_t before = 0) const {
    constexpr std::size_t kSteps = 8;
    const std::size_t last = std::min(size - 1, kSteps * kCacheLine);
    const std::byte* line = at(offset) - before;
#pragma GCC unroll 8
    for (std::size_t step = 0; step < kSteps; ++step, line += (last + kSteps - 1) / kSteps)
      __builtin_prefetch(line, kForWriting);
    __builtin_prefetch(at(offset + last) - before, kForWriting);
  }

  template <bool kForWriting = false>
  [[gnu::always_inline]] void prefetch(std::uint64_t offset, std::size_t size) const {
    __builtin_prefetch(at(offset), kForWriting);
    for (std::size_t ahead = kCacheLine; ahead + 1 < size; ahead += kCacheLine)
      __builtin_prefetch(at(offset + ahead), kForWriting);
    __builtin_prefetch(at(offset + size - 1), kForWriting);
  }

  // An entry's line sums, the end of its key, and `size` bytes of its value. The value's own size is one of
  // the things not yet in the cache, so a longer range is taken for a usual record.
  [[gnu::always_inline]] void prefetch_entry(std::uint64_t entry, std::size_t key_size,
                                             std::size_t value_offset, std::size_t size) const {
    constexpr std::size_t kUsualValue = 400;
    constexpr std::size_t kFieldBytes = 32;
    const std::size_t head = kKeyOffset + round_up(key_size, kBlock);
    if (value_offset == 0 && size >= kUsualValue)
      return prefetch_record(entry, sizeof(Check) + head + kUsualValue, sizeof(Check));
    const std::uint64_t start = entry + head + std::min(value_offset, kMaxValueBytes - kUsualValue);
    __builtin_prefetch(at(entry) - kUsualLineSumBytes);
    __builtin_prefetch(at(entry) + kCacheLine - 1);
    if (size > kFieldBytes) return prefetch_record(start, std::min(size, kUsualValue));
    __builtin_prefetch(at(start));
    __builtin_prefetch(at(start + size - 1));
  }

 private:
  static std::uint64_t scale(std::uint64_t fraction, std::uint64_t whole) {
    return static_cast<__uint128_t>(fraction) * whole >> 64;
  }
  [[gnu::always_inline]] std::uint64_t probe_further(std::uint64_t key_hash, std::uint64_t index) const {
    constexpr int kMostProbes = 16;
    for (int probes = 0; probes < kMostProbes; ++probes, index = after(index))
      if (const Slot candidate = slot(index); candidate.empty() || candidate.matches(key_hash)) break;
    return index;
  }

  const std::byte* base_;
  std::uint64_t slots_;
  std::uint64_t last_entry_;
  const Shadow* shadow_ = nullptr;
  const HoldMarker* hold_marker_ = &kNeverHeld;
};

}  // namespace tidecast::table
