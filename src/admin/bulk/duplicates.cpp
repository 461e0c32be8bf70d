#include "bulk/duplicates.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "wal/file.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::size_t kMostExamples = 5;
// Enough that starting a thread for each costs little.
constexpr std::size_t kBatchRows = 64 * 1024;
// Rows by which a slot's cache miss is started early.
constexpr std::size_t kAhead = 16;

}  // namespace

Duplicates::Duplicates() : memory_(wal::aligned_memory(kHugePageBytes)) {}

void Duplicates::add(std::string_view key, std::uint64_t line) {
  filling_.rows.push_back({std::max<std::uint64_t>(XXH3_64bits(key.data(), key.size()), 1), line,
                           static_cast<std::uint32_t>(filling_.keys.size()),
                           static_cast<std::uint32_t>(key.size())});
  filling_.keys += key;
  if (filling_.rows.size() == kBatchRows) hand_over();
}

void Duplicates::finish() {
  hand_over();
  looking_up_.get();
}

void Duplicates::hand_over() {
  if (looking_up_.valid()) looking_up_.get();
  std::swap(filling_, handed_);
  filling_.rows.clear();
  filling_.keys.clear();
  looking_up_ = std::async(std::launch::async, [this] { look_up(handed_); });
}

void Duplicates::look_up(const Batch& batch) {
  for (std::size_t at = 0; at < batch.rows.size(); at++) {
    if (at + kAhead < batch.rows.size()) __builtin_prefetch(&slots()[home_of(batch.rows[at + kAhead].hash)]);
    const Batch::Row& row = batch.rows[at];
    if (insert(row.hash)) {
      if (++keys_ > slots().size() * 3 / 4) grow();
    } else if (++count_ <= kMostExamples) {
      first_few_.push_back({row.line, batch.keys.substr(row.key_at, row.key_size)});
    }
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
