#include "bulk/duplicates.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidecast::bulk {
namespace {

constexpr std::size_t kMostExamples = 5;
// Enough that starting a thread for each costs little.
constexpr std::size_t kBatchRows = 64 * 1024;
// Rows by which a slot's cache miss is started early.
constexpr std::size_t kAhead = 16;

}  // namespace

void Duplicates::add(std::string_view key, std::uint64_t line) {
  filling_.rows.push_back({XXH3_64bits(key.data(), key.size()), line,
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
    if (at + kAhead < batch.rows.size()) hashes_.prefetch(batch.rows[at + kAhead].hash);
    const Batch::Row& row = batch.rows[at];
    if (!hashes_.insert(row.hash).second && ++count_ <= kMostExamples)
      first_few_.push_back({row.line, batch.keys.substr(row.key_at, row.key_size)});
  }
}

}  // namespace tidecast::bulk
