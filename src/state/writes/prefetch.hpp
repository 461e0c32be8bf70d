#pragma once

#include <span>

#include "table/table.hpp"

namespace tidecast::writes {

// Where a change or a clause will touch the table.
struct Touch {
  std::uint64_t hash;
  std::uint64_t guess;  // Of its entry. Set by prefetch().
  std::uint32_t offset;
  std::uint32_t size;
  std::uint16_t key_size;
};

template <std::derived_from<Touch> T>
void prefetch_first_lines(const table::Table& table, std::span<T> touches) {
  const std::byte* const base = table.view().at(0);
  for (const Touch& touch : touches) __builtin_prefetch(base + touch.guess, 1);
}

// Short loops, not one: a prefetch holds up the processor until its address is translated, and only those
// issued close together overlap that wait. So each entry's page is first reached by a single prefetch.
template <std::derived_from<Touch> T>
void prefetch(const table::Table& table, std::span<T> touches) {
  for (const Touch& touch : touches) table.prefetch_slot(touch.hash);
  for (Touch& touch : touches) touch.guess = table.guess(touch.hash);
  prefetch_first_lines(table, touches);
  for (const Touch& touch : touches)
    table.prefetch_entry(touch.guess, touch.key_size, touch.offset, touch.size);
}

}  // namespace tidecast::writes
