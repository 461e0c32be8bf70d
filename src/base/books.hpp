// When a number needs its book, and the text of numbers and of listings' cursors.
#pragma once

#include "base/feed_format.hpp"
#include "tidecast/reader.hpp"

namespace tidecast {

// Every restored book goes on from here or later, whatever the date. So of all the books that descend from
// one, only that one gives a lower number to a write.
constexpr std::uint64_t kFirstRestoredNumber = std::uint64_t{1} << 49;

constexpr Reading kNeedsBook{.refusal = Refusal::invalid, .reason = "needs_book"};

constexpr bool needs_book(SequenceNumber number) {
  return number.book == 0 && number >= kFirstRestoredNumber;
}

// Whether it can only be a number of `book`.
constexpr bool is_of_book(SequenceNumber number, std::uint64_t book) {
  return number.book == book || (number.book | number / kFirstRestoredNumber) == 0 || number == 0;
}

constexpr SequenceNumber number_of(Cursor cursor) { return {cursor.sequence.value, cursor.book.value}; }

inline std::string to_word(SequenceNumber number) {
  return number.book != 0 ? to_string(Cursor{{number.book}, {number}}) : std::to_string(number);
}

inline std::optional<SequenceNumber> parse_sequence_number(std::string_view text) {
  if (const std::optional<Cursor> named = parse_cursor(text)) return number_of(*named);
  const auto bare = parse_whole<std::uint64_t>(text);
  return bare && *bare <= kMaxSequence ? bare : std::nullopt;
}

// It is all digits, for programs that take it for a long integer.
inline std::string to_word(ListCursor cursor) {
  return cursor ? fmt::format("{}{:020}", cursor.place, cursor.seal) : "0";
}

// A shorter number gives a cursor with no seal.
inline std::optional<ListCursor> parse_list_cursor(std::string_view text) {
  constexpr std::size_t kSealDigits = 20;
  const std::size_t cut = text.size() > kSealDigits ? text.size() - kSealDigits : text.size();
  const auto place = parse_whole<std::uint64_t>(text.substr(0, cut));
  const auto seal = parse_whole<std::uint64_t>(cut < text.size() ? text.substr(cut) : "0");
  return place && seal ? std::optional(ListCursor(*place, *seal)) : std::nullopt;
}

}  // namespace tidecast
