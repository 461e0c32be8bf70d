#pragma once

#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"

namespace tidecast::disk {

// Where each entry of a SpillFile lies, by its key's hash, in 11 to 16 bytes an entry. It keeps no key, so
// one lookup in 2,000 among 30 million also meets another key's entry.
//
// Its shards grow one at a time, so it never holds two copies of itself.
class SpillIndex {
 public:
  static constexpr std::uint64_t kAlignment = 8, kMostBytes = kAlignment << 38;

  // A place is a multiple of kAlignment, above zero and below kMostBytes.
  void add(std::uint64_t hash, std::uint64_t place);
  // Removes the first entry of that hash whose place `is_wanted`. False if there is none.
  bool take(std::uint64_t hash, const auto& is_wanted) {
    Shard& shard = shards_[hash % kShards];
    for (std::size_t at = shard.home(hash); shard.slots[at] != 0; at = shard.after(at)) {
      if ((shard.slots[at] ^ hash) >> kPlaceBits != 0 || !is_wanted(place_in(shard.slots[at]))) continue;
      shard.remove(at);
      return true;
    }
    return false;
  }
  // False unless an entry of that hash lies at `from`.
  bool move(std::uint64_t hash, std::uint64_t from, std::uint64_t to);
  [[gnu::always_inline]] void prefetch(std::uint64_t hash) const {
    const Shard& shard = shards_[hash % kShards];
    prefetch_lines(&shard.slots[shard.home(hash)], 2 * kCacheLine);
  }

 private:
  static constexpr int kPlaceBits = 38;
  static constexpr std::size_t kShards = 1024;

  // Linear probing. A slot is zero, or has the top of a hash above a place.
  struct Shard {
    std::vector<std::uint64_t> slots = std::vector<std::uint64_t>(8);
    std::size_t count = 0;

    std::size_t home(std::uint64_t hash) const {
      return (hash >> kPlaceBits) * slots.size() >> (64 - kPlaceBits);
    }
    std::size_t after(std::size_t at) const { return at + 1 == slots.size() ? 0 : at + 1; }
    void insert(std::uint64_t slot);
    void remove(std::size_t at);
  };

  static std::uint64_t slot_of(std::uint64_t hash, std::uint64_t place) {
    return hash >> kPlaceBits << kPlaceBits | place / kAlignment;
  }
  static std::uint64_t place_in(std::uint64_t slot) { return slot * kAlignment % kMostBytes; }

  std::vector<Shard> shards_{kShards};
};

}  // namespace tidecast::disk
