// Discarded sequence numbers, and those that were inherited from other books, are the value of one entry. So
// hashes and snapshots cover them.
#pragma once

#include "base/books.hpp"
#include "table/key.hpp"

namespace tidecast::table {

// In Space::system. Its value is an array of Span: the ancestors, and then the rest, oldest first. It is
// written by the newest `last`.
constexpr std::string_view kSpansKey{"\0discarded", 10};
// As many as a value holds. Before version 4 it was fewer, and an older log must replay to its own hashes.
constexpr std::size_t kMaxSpans = 16384, kMaxOldSpans = 1024;

// The numbers that an opening by all five voters uses: it discards all but the last. Before version 4 it used
// one fewer, so the spans of an older log form no runs, and it replays to the hashes that it recorded.
constexpr std::uint64_t kAllFiveNumbers = (std::uint64_t{1} << 26) + 2;

// A book that a restore or a recovery went on from, and the last number that it took over.
using Ancestor = Cursor;

// A run stands for several such openings with no write between them, and leaves out the last number of each.
struct Span {
  static constexpr std::uint64_t kRun = std::uint64_t{1} << 63;

  Sequence marked_first;  // With kRun, for a run.
  Sequence last;

  // An ancestor is stored as a span that holds no number: its book, and its number with this bit.
  static constexpr std::uint64_t kAncestor = std::uint64_t{1} << 63;
  static Span of(Ancestor ancestor) { return {{ancestor.book.value}, ancestor.sequence + kAncestor}; }
  bool is_ancestor() const { return last.value >= kAncestor; }

  Sequence first() const { return {marked_first.value & ~kRun}; }
  bool is_run() const { return (marked_first.value & kRun) != 0; }
  bool is_of_all_five() const {
    return !is_ancestor() && (is_run() || last - first() + 2 == kAllFiveNumbers);
  }

  bool holds(Span numbers) const {
    if (is_ancestor() || numbers.first() < first() || last < numbers.last) return false;
    const std::uint64_t place = (numbers.first() - first()) % kAllFiveNumbers;
    return !is_run() || place + (numbers.last - numbers.first()) < kAllFiveNumbers - 1;
  }

  // Takes in `next`, if together they are a run, or if it begins with this one's last number. Only the
  // founding of a restored cluster does that, and no log before version 5.
  bool extend(Span next) {
    if (!is_run() && next.first() == last) {
      last = next.last;
      return true;
    }
    if (!is_of_all_five() || !next.is_of_all_five() || next.first() != last + 2) return false;
    marked_first.value |= kRun;
    last = next.last;
    return true;
  }
};

inline bool is_spans_key(const BareKey& key) { return key.space == Space::system && key.bytes == kSpansKey; }

// Whether one span holds all of `numbers`.
inline bool covers(Bytes spans, Span numbers) {
  while (const std::optional<Span> span = take<Span>(spans))
    if (span->holds(numbers)) return true;
  return false;
}

// It is quick for zero, and for a number after the newest span.
inline bool is_discarded(Bytes spans, Sequence number) {
  return number != Sequence{} && spans.size() >= sizeof(Span) &&
         number <= load<Span>(spans.last(sizeof(Span)).data()).last && covers(spans, {number, number});
}

// The last number that was taken over from that book, if it is an ancestor.
inline std::optional<Sequence> inherited_from(Bytes spans, ClusterId book) {
  for (auto span = take<Span>(spans); span && span->is_ancestor(); span = take<Span>(spans))
    if (span->marked_first.value == book.value) return span->last - Span::kAncestor;
  return std::nullopt;
}

// Whether a discarded number may be a kept write's. At their limit, the oldest span takes in the next, and
// all the numbers between them.
inline bool is_too_old(Bytes spans, Sequence number) {
  if (spans.size() < kMaxOldSpans * sizeof(Span)) return false;
  std::optional<Span> oldest = take<Span>(spans);
  while (oldest && oldest->is_ancestor()) oldest = take<Span>(spans);
  return oldest && oldest->holds({number, number});
}

// Whether the oldest ancestors may have been dropped.
inline bool has_most_ancestors(Bytes spans) {
  constexpr std::size_t kLast = (kMaxSpans / 2 - 1) * sizeof(Span);
  return spans.size() > kLast && load<Span>(&spans[kLast]).is_ancestor();
}

constexpr Reading kTooOld{.refusal = Refusal::invalid, .reason = "too_old"};

// Why a client's number names no known state of the book of `state`, which has these spans.
inline std::optional<Reading> refusal_of(Bytes spans, SequenceNumber number, SequenceNumber state) {
  const bool is_given =
      is_of_book(number, state.book) || Sequence{number} <= inherited_from(spans, {number.book});
  if (is_given && !is_discarded(spans, {number})) return std::nullopt;
  if (is_given ? is_too_old(spans, {number}) : has_most_ancestors(spans)) return kTooOld;
  return Reading{.refusal = Refusal::discarded, .reason = "discarded", .sequence = state};
}

}  // namespace tidecast::table
