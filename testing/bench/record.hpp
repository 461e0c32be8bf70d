// The benchmark's keys and values. A value names the write that last changed it, and the rest of its bytes
// follow from that and its key, so a reader can check it alone.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.hpp"
#include "bench/key_text.hpp"
#include "bench/plan.hpp"

namespace tidecast::bench {

// One int64 of each record: the index of its last write (0 as loaded), under the balance that fills move.
// A single ADD moves both, so a fill that is lost or doubled leaves an index that does not fit its key.
struct Stamp {
  static constexpr int kIndexBits = 40;

  std::uint64_t index = 0;
  std::int64_t balance = 0;

  std::int64_t packed() const { return (balance << kIndexBits) + static_cast<std::int64_t>(index); }
  static Stamp unpack(std::int64_t word) {
    return {static_cast<std::uint64_t>(word) & ((1ULL << kIndexBits) - 1), word >> kIndexBits};
  }
  bool operator==(const Stamp&) const = default;
};

// What write `index`, a fill with these legs, adds to the stamp of one of them.
std::int64_t fill_delta(const Plan& plan, std::span<const Leg> legs, std::uint64_t index, std::size_t leg);

// The 8 to 32 bytes of a key's record that `fields` changes. They start with the stamp.
class Field {
 public:
  static constexpr std::size_t kMostBytes = 32;

  Field(KeyNumber key, Stamp stamp);
  static std::size_t offset_in(KeyNumber key);
  // What a read by range takes: the field, or with other workloads only its stamp.
  static std::size_t size_in(Workload workload, KeyNumber key);
  // Empty unless every byte of that range is what a write with its stamp leaves there.
  static std::optional<Stamp> verify(Workload workload, KeyNumber key, std::string_view range);
  std::string_view view() const { return to_text(bytes_of(words_).first(size_)); }

 private:
  std::array<std::uint64_t, kMostBytes / 8> words_;
  std::size_t size_;
};

class Record {
 public:
  Record(Workload workload, KeyNumber key, Stamp stamp);
  std::string_view view() const { return {reinterpret_cast<const char*>(words_), kRecordBytes}; }

  // Empty unless every byte of `value` is what a write with its stamp leaves in that key.
  static std::optional<Stamp> verify(Workload workload, KeyNumber key, std::string_view value);

 private:
  using Words [[gnu::vector_size(32)]] = std::uint32_t;
  Words words_[kRecordBytes / sizeof(Words) + 1];
};

}  // namespace tidecast::bench
