#include "disk/spill_index.hpp"

#include <utility>

namespace tidecast::disk {

void SpillIndex::add(std::uint64_t hash, std::uint64_t place) {
  Shard& shard = shards_[hash % kShards];
  if (4 * ++shard.count > 3 * shard.slots.size()) {
    std::vector<std::uint64_t> old(shard.slots.size() * 3 / 2);
    old.swap(shard.slots);
    for (const std::uint64_t slot : old) {
      if (slot != 0) shard.insert(slot);
    }
  }
  shard.insert(slot_of(hash, place));
}

bool SpillIndex::move(std::uint64_t hash, std::uint64_t from, std::uint64_t to) {
  Shard& shard = shards_[hash % kShards];
  for (std::size_t at = shard.home(hash); shard.slots[at] != 0; at = shard.after(at)) {
    if (shard.slots[at] != slot_of(hash, from)) continue;
    shard.slots[at] = slot_of(hash, to);
    return true;
  }
  return false;
}

void SpillIndex::Shard::insert(std::uint64_t slot) {
  std::size_t at = home(slot);
  while (slots[at] != 0) at = after(at);
  slots[at] = slot;
}

// The rest of the run closes up, so that no search ends early.
void SpillIndex::Shard::remove(std::size_t at) {
  const auto distance = [&](std::size_t from, std::size_t to) {
    return to - from + (to < from ? slots.size() : 0);
  };
  for (std::size_t next = after(at); slots[next] != 0; next = after(next)) {
    if (distance(home(slots[next]), next) >= distance(at, next)) slots[std::exchange(at, next)] = slots[next];
  }
  slots[at] = 0;
  --count;
}

}  // namespace tidecast::disk
