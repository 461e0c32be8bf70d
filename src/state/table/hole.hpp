// A hole's first word is, from the lowest bit: the next older hole's offset (40), a check (23), and a one.
// Its second is a Shape, which names the next newer hole. The check covers both links and the hole's own
// place.
#pragma once

#include "table/layout.hpp"

namespace tidecast::table {

struct Hole {
  static constexpr int kOffsetBits = 40;
  // In place of a write's number, so that a reader who still holds the cell's address tries again.
  static constexpr std::uint64_t kNeverApplied = 1ULL << 63;

  std::uint64_t older = 0, newer = 0;  // Zero if there is none.

  static Hole at(const std::byte* cell) {
    return {peek(cell) % (1ULL << kOffsetBits), Shape::at(cell).newer_hole()};
  }
  // False for an entry, and for a hole that is damaged or is being changed.
  static bool is_at(const std::byte* table, std::uint64_t offset) {
    const std::byte* const cell = table + offset;
    return Shape::at(cell).is_hole() && peek(cell) == at(cell).first_word(offset);
  }
  void store(std::byte* table, std::uint64_t offset) const {
    poke(table + offset, first_word(offset));
    poke(table + offset + kShapeOffset, Shape::hole(newer).bits);
  }

 private:
  std::uint64_t first_word(std::uint64_t offset) const {
    return kNeverApplied | _mm_crc32_u64(_mm_crc32_u64(offset / kBlock, older), newer) << kOffsetBits | older;
  }
};

}  // namespace tidecast::table
