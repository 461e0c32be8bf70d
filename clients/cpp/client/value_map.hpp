#pragma once

#include <array>
#include <functional>
#include <memory>
#include <unordered_map>

#include "base/prefetch.hpp"
#include "client/cell_stack.hpp"
#include "client/read_gate.hpp"
#include "tidecast/feed.hpp"

namespace tidecast::client {

// Keys and values in this process's memory. Unlike a standard map, it lets its user overlap the cache misses
// of many keys, grows a small part at a time, and can be scanned, and read by other threads, while it
// changes.
class ValueMap {
 public:
  // Its key and its value follow it.
  struct Entry {
    std::uint64_t mark = 0;  // For the map's user.
    std::uint32_t key_size = 0;
    std::uint32_t value_size = 0;

    std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
    std::string_view value() const { return {key().end(), value_size}; }
    std::size_t bytes() const { return sizeof(Entry) + key_size + value_size; }
  };

  ValueMap();
  ValueMap(const ValueMap&) = delete;
  ValueMap& operator=(const ValueMap&) = delete;

  // The other calls take this beside the key.
  std::uint64_t hash(std::string_view key) const;
  // Valid until the next apply().
  Entry* find(std::uint64_t hash, std::string_view key) const { return slot_of(hash, key).entry; }
  std::optional<std::string_view> value(std::string_view key) const;
  // False, with nothing changed, for a patch that does not fit.
  bool apply(std::uint64_t hash, const Change& change);

  // Visits some hundreds of entries: all whose hashes are from `from` up to the result. That is 0 at the end.
  std::uint64_t scan(std::uint64_t from, const std::function<void(const Entry&)>& visit) const;

  // What to prefetch for a key: first its slot, and then the entry that is likely to be its own.
  const void* home(std::uint64_t hash) const { return &shard_of(hash).at_home(hash); }
  const Entry* guess(std::uint64_t hash) const {
    return shard_of(hash).probe(hash, [](const Entry&) { return true; }).entry;
  }

  // From now on, other threads may call hash(), home() and these two while they hold a pass.
  void share(ReadGate& gate) { gate_ = &gate; }
  // Its bytes may be read, but it means nothing unless the gate then says that the key holds at `number`.
  std::optional<std::string_view> glimpse(std::uint64_t hash, std::string_view key,
                                          std::uint64_t number) const;
  // As guess().
  const Entry* glimpse(std::uint64_t hash) const {
    return shard_of(hash).probe_racing(hash, [](const Entry&) { return true; });
  }

 private:
  static constexpr int kShardBits = 8;

  struct Slot {
    std::uint64_t hash = 0;
    Entry* entry = nullptr;
  };

  // Linear probing, at most half full. Homes rise with the hash, whatever the size.
  struct Shard {
    std::size_t mask() const { return slots.size() - 1; }
    std::size_t home(std::uint64_t hash) const { return hash >> shift & mask(); }
    Slot& at_home(std::uint64_t hash) const { return slots[home(hash)]; }
    Slot& probe(std::uint64_t hash, auto is_wanted) const {
      for (std::size_t at = home(hash);; at = (at + 1) & mask()) {
        Slot& slot = slots[at];
        if (!slot.entry || (slot.hash == hash && is_wanted(*slot.entry))) return slot;
      }
    }
    const Entry* probe_racing(std::uint64_t hash, auto is_wanted) const {
      for (std::size_t at = home(hash);; at = (at + 1) & mask()) {
        const Entry* const entry = glance(slots[at].entry);
        if (!entry || (glance(slots[at].hash) == hash && is_wanted(*entry))) return entry;
      }
    }

    std::span<Slot> slots;
    std::uint32_t used = 0;
    int shift = 0;
  };

  // Every shard's slots at one size. One shard's alone would be too few to get huge pages.
  struct Tier {
    std::unique_ptr<Slot, decltype(&std::free)> slots{nullptr, &std::free};
    std::size_t shards_left = 1 << kShardBits;  // That have yet to outgrow it.
  };

  const Shard& shard_of(std::uint64_t hash) const { return shards_[hash >> (64 - kShardBits)]; }
  Shard& shard_of(std::uint64_t hash) { return shards_[hash >> (64 - kShardBits)]; }
  // The key's slot, or the empty one that it would take.
  Slot& slot_of(std::uint64_t hash, std::string_view key) const {
    return shard_of(hash).probe(hash, [&](const Entry& entry) { return entry.key() == key; });
  }
  void mark(std::uint64_t hash) {
    if (gate_) gate_->mark(hash);
  }
  CellStack& stack_for(std::size_t bytes);
  void release(Entry& entry);
  void put(std::uint64_t hash, Slot& slot, const Change& change);
  void remove(Slot& slot);
  void resize(Shard& shard, std::size_t slots);

  ReadGate* gate_ = nullptr;
  const std::uint64_t seed_;                 // So that no writer can choose keys that collide.
  std::array<Tier, 64 - kShardBits> tiers_;  // By the logarithm of that size.
  std::array<Shard, 1 << kShardBits> shards_;
  std::unordered_map<std::size_t, CellStack> stacks_;  // The entries, by the size of their cells.
};

}  // namespace tidecast::client
