#include "client/value_map.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <random>
#include <utility>

#include "base/mapping.hpp"

namespace tidecast::client {
namespace {

constexpr std::size_t kFirstSlots = 4;
// What one scan() covers, counting each entry as some bytes more than it holds.
constexpr std::size_t kScanBytes = 64 * 1024, kScanBytesPerEntry = 128;

std::uint64_t random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

char* writable(std::string_view part) { return const_cast<char*>(part.data()); }

// There are eight sizes between two powers of two.
std::size_t cell_for(std::size_t bytes) {
  const std::size_t step = std::max(sizeof(ValueMap::Entry), std::bit_floor(bytes) / 8);
  return (bytes + step - 1) & ~(step - 1);
}

// Asks for huge pages for whatever is large enough, since a prefetch still waits for the page tables.
void* allocate_pages(std::size_t bytes) {
  const bool is_huge = bytes >= kHugePageBytes;
  void* start = nullptr;
  if (posix_memalign(&start, is_huge ? kHugePageBytes : alignof(std::max_align_t), bytes) != 0)
    throw std::bad_alloc();
  if (is_huge) ::madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

}  // namespace

ValueMap::ValueMap() : seed_(random_seed()) {
  for (Shard& shard : shards_) resize(shard, kFirstSlots);
}

std::uint64_t ValueMap::hash(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed_);
}

std::optional<std::string_view> ValueMap::value(std::string_view key) const {
  const Entry* const entry = find(hash(key), key);
  return entry ? std::optional(entry->value()) : std::nullopt;
}

// A cell stays mapped while the gate is open, but it may hold anything. So the sizes are used only if the
// entry has not been touched.
std::optional<std::string_view> ValueMap::glimpse(std::uint64_t hash, std::string_view key,
                                                  std::uint64_t number) const {
  std::optional<std::string_view> value;
  shard_of(hash).probe_racing(hash, [&](const Entry& entry) {
    const std::uint32_t key_size = glance(entry.key_size), value_size = glance(entry.value_size);
    if (!gate_->holds(hash, number)) return true;
    const std::string_view own_key(reinterpret_cast<const char*>(&entry + 1), key_size);
    if (equals_racing(own_key, key)) value.emplace(own_key.end(), value_size);
    return value.has_value();
  });
  return value;
}

bool ValueMap::apply(std::uint64_t hash, const Change& change) {
  mark(hash);
  Slot& slot = slot_of(hash, change.key);
  if (change.kind == Change::Kind::put) {
    put(hash, slot, change);
  } else if (change.kind == Change::Kind::patch) {
    if (!slot.entry || change.offset + change.bytes.size() > slot.entry->value_size) return false;
    change.bytes.copy(writable(slot.entry->value()) + change.offset, change.bytes.size());
  } else if (slot.entry) {
    remove(slot);
  }
  return true;
}

CellStack& ValueMap::stack_for(std::size_t bytes) {
  const std::size_t cell = cell_for(bytes);
  return stacks_.try_emplace(cell, cell).first->second;
}

// The top entry of its stack takes its place. No slot may lead to it any more.
void ValueMap::release(Entry& entry) {
  CellStack& stack = stack_for(entry.bytes());
  if (const auto* const top = reinterpret_cast<const Entry*>(stack.top()); top != &entry) {
    const std::uint64_t moved = hash(top->key());
    mark(moved);
    slot_of(moved, top->key()).entry = &entry;
    std::memcpy(&entry, top, top->bytes());
  }
  const ReadGate::Closed closed(stack.next_pop_unmaps() ? gate_ : nullptr);
  stack.pop();
}

void ValueMap::put(std::uint64_t hash, Slot& slot, const Change& change) {
  Entry* const old = slot.entry;
  if (!old || old->value_size != change.bytes.size()) {
    const Entry head{.key_size = static_cast<std::uint32_t>(change.key.size()),
                     .value_size = static_cast<std::uint32_t>(change.bytes.size())};
    const bool stays = old && cell_for(old->bytes()) == cell_for(head.bytes());
    void* const room = stays ? static_cast<void*>(old) : stack_for(head.bytes()).push();
    slot = {hash, new (room) Entry(head)};
    change.key.copy(writable(slot.entry->key()), change.key.size());
    if (old && !stays) release(*old);
  }
  change.bytes.copy(writable(slot.entry->value()), change.bytes.size());
  if (old) return;
  Shard& shard = shard_of(hash);
  if (++shard.used > shard.slots.size() / 2) resize(shard, 2 * shard.slots.size());
}

// Later entries of the run move back, so that none has a gap between its home and itself.
void ValueMap::remove(Slot& slot) {
  Shard& shard = shard_of(slot.hash);
  Entry& removed = *slot.entry;
  --shard.used;
  const std::size_t mask = shard.mask();
  std::size_t gap = &slot - shard.slots.data();
  for (std::size_t at = (gap + 1) & mask; shard.slots[at].entry; at = (at + 1) & mask) {
    if (((at - shard.home(shard.slots[at].hash)) & mask) < ((at - gap) & mask)) continue;
    mark(shard.slots[at].hash);
    shard.slots[std::exchange(gap, at)] = shard.slots[at];
  }
  shard.slots[gap] = {};
  release(removed);
}

void ValueMap::resize(Shard& shard, std::size_t slots) {
  const ReadGate::Closed closed(gate_);
  Tier& tier = tiers_[std::countr_zero(slots)];
  if (!tier.slots)
    tier.slots.reset(static_cast<Slot*>(allocate_pages(shards_.size() * slots * sizeof(Slot))));
  const std::span<Slot> old =
      std::exchange(shard.slots, {tier.slots.get() + (&shard - shards_.data()) * slots, slots});
  std::ranges::uninitialized_value_construct(shard.slots);
  shard.shift = 64 - kShardBits - std::countr_zero(slots);
  for (const Slot& slot : old) {
    if (slot.entry) shard.probe(slot.hash, [](const Entry&) { return false; }) = slot;
  }
  if (old.empty()) return;
  if (Tier& outgrown = tiers_[std::countr_zero(old.size())]; --outgrown.shards_left == 0)
    outgrown.slots.reset();
}

std::uint64_t ValueMap::scan(std::uint64_t from, const std::function<void(const Entry&)>& visit) const {
  for (std::size_t covered = 0;;) {
    const Shard& shard = shard_of(from);
    const std::uint64_t last = from | ((std::uint64_t{1} << shard.shift) - 1);  // With the same home.
    for (std::size_t at = shard.home(from); shard.slots[at].entry; at = (at + 1) & shard.mask()) {
      const auto& [hash, entry] = shard.slots[at];
      if (hash < from || hash > last) continue;
      visit(*entry);
      covered += kScanBytesPerEntry + entry->key_size + entry->value_size;
    }
    from = last + 1;
    if (from == 0 || covered >= kScanBytes) return from;
  }
}

}  // namespace tidecast::client
