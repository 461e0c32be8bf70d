#pragma once

#include <vector>

#include "client/read_gate.hpp"
#include "client/result_block.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::client {

// One caller's results from a mirror. They are drafted apart, since a try may fail, and since the arguments
// may lie in the last results. Reads of the usual sizes allocate nothing.
class MirrorResults {
 public:
  using Value = ResultBlock::Value;

  void begin() {
    sizes_.clear();
    readings_.clear();
    size_ = 0;
    begin_reading();
  }

  void add(const Value& shared) {
    const std::size_t size = shared.value_or("").size();
    if (size_ + size > bytes_.size()) bytes_.resize(std::max(size_ + size, 2 * bytes_.size()));
    if (shared) copy_racing(*shared, bytes_.data() + size_);
    sizes_.push_back(shared ? size : kMissing);
    size_ += size;
    if (size > kCacheLine) last_size_ = size;
  }
  // Of the last value that was longer than a line, as a guess at the next.
  std::size_t last_size() const { return last_size_; }
  // Drops the values that were added since the last reading.
  void try_again() {
    sizes_.resize(first_value_);
    size_ = first_byte_;
  }
  // It gets those values, unless it is a refusal.
  void end_reading(const Reading& reading) {
    if (!reading) try_again();
    readings_.emplace_back(reading, sizes_.size() - first_value_);
    begin_reading();
  }

  // Drops the last results.
  std::span<const Reading> finish() {
    const std::span<Reading> readings =
        block.reuse<Reading>(readings_.size(), sizes_.size() * sizeof(Value) + size_);
    auto* const values = reinterpret_cast<Value*>(ResultBlock::room_after(readings));
    char* bytes = ResultBlock::room_after(std::span(values, sizes_.size()));
    std::copy_n(bytes_.data(), size_, bytes);
    for (Value* value = values; const std::size_t size : sizes_) {
      new (value++) Value(size == kMissing ? Value() : std::string_view(bytes, size));
      if (size != kMissing) bytes += size;
    }
    for (std::size_t at = 0, first = 0; at < readings.size(); first += readings_[at++].second) {
      readings[at] = readings_[at].first;
      readings[at].values = {values + first, readings_[at].second};
    }
    if (bytes_.size() > kMostKeptBytes && size_ < bytes_.size() / 4) std::vector<char>().swap(bytes_);
    return readings;
  }

  ResultBlock block;

 private:
  static constexpr std::size_t kMissing = SIZE_MAX, kMostKeptBytes = 1 << 20;

  void begin_reading() {
    first_value_ = sizes_.size();
    first_byte_ = size_;
  }

  std::vector<char> bytes_;  // Only `size_` of them are in use.
  std::size_t size_ = 0, last_size_ = 0;
  std::vector<std::size_t> sizes_;                         // The size of each value.
  std::vector<std::pair<Reading, std::size_t>> readings_;  // Each with its number of values.
  std::size_t first_value_ = 0, first_byte_ = 0;           // Of the reading that is being made.
};

}  // namespace tidecast::client
