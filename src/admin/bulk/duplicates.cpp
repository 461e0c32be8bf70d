#include "bulk/duplicates.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "wal/file.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::size_t kMostExamples = 5;

}  // namespace

Duplicates::Duplicates() : memory_(wal::aligned_memory(kHugePageBytes)) {}

void Duplicates::add(std::string_view key, std::uint64_t line) {
  Pending& pending = pending_[added_++ % pending_.size()];
  look_up(pending);
  pending.hash = std::max<std::uint64_t>(XXH3_64bits(key.data(), key.size()), 1);
  pending.row.line = line;
  pending.row.key = key;
  __builtin_prefetch(&slots()[home_of(pending.hash)]);
}

void Duplicates::finish() {
  for (std::size_t left = pending_.size(); left > 0; --left) look_up(pending_[added_++ % pending_.size()]);
}

void Duplicates::look_up(Pending& pending) {
  if (pending.hash == 0) return;
  if (insert(std::exchange(pending.hash, 0))) {
    if (++keys_ > slots().size() * 3 / 4) grow();
  } else if (++count_ <= kMostExamples) {
    first_few_.push_back(pending.row);
  }
}

std::span<std::uint64_t> Duplicates::slots() const {
  return {reinterpret_cast<std::uint64_t*>(memory_.data()), memory_.size() / sizeof(std::uint64_t)};
}

// By its top bits, so that growing goes through both tables in order.
std::size_t Duplicates::home_of(std::uint64_t hash) const {
  return hash >> (std::countl_zero(slots().size()) + 1);
}

bool Duplicates::insert(std::uint64_t hash) {
  const auto table = slots();
  std::size_t at = home_of(hash);
  while (table[at] != 0 && table[at] != hash) at = (at + 1) & (table.size() - 1);
  return std::exchange(table[at], hash) == 0;
}

void Duplicates::grow() {
  const auto old_slots = slots();
  const Mapping old = std::exchange(memory_, wal::aligned_memory(2 * memory_.size()));
  for (const std::uint64_t hash : old_slots) {
    if (hash != 0) insert(hash);
  }
}

}  // namespace tidecast::bulk
