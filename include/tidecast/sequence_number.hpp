// A sequence number, with the book that gave it. A restore or a recovery begins a new book, and two books may
// give one number to different writes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidecast {

// It converts to an integer, and so compares as one. An integer converts to a bare number, which names no
// book. A restored cluster refuses a bare number that it did not inherit, so keep this type, or its text().
struct SequenceNumber {
  std::uint64_t value = 0;
  std::uint64_t book = 0;

  constexpr SequenceNumber() = default;
  // NOLINTBEGIN(google-explicit-constructor): it stands in for an integer.
  constexpr SequenceNumber(std::uint64_t number, std::uint64_t of_book = 0) : value(number), book(of_book) {}
  constexpr operator std::uint64_t() const { return value; }
  // NOLINTEND(google-explicit-constructor)

  // "book:number", as RESP takes it, or the digits of a bare number.
  std::string text() const;
  // Takes that, or a feed's cursor. Throws std::invalid_argument.
  static SequenceNumber parse(std::string_view text);
};

}  // namespace tidecast
