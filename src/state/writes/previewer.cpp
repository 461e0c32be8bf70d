#include "writes/previewer.hpp"

namespace tidecast::writes {

void Previewer::take(Bytes requests, Preview& preview) {
  preview.keys.clear();
  wanted_.resize(std::max(wanted_.size(), requests.size() / sizeof(ClauseHead) + 1));
  lookahead_.begin();
  std::size_t clauses = 0, count = 0;
  for (const EncodedClause clause : EncodedClauses(requests)) {
    wanted_[count] = {static_cast<std::uint32_t>(clause.start() - requests.data()),
                      static_cast<std::uint32_t>(clauses++)};
    count += is_worth_finding(clause);
  }
  const std::span wanted(wanted_.data(), count);
  for (const Wanted& each : wanted) lookahead_.add(EncodedClause(&requests[each.start]), true);
  lookahead_.fetch();

  preview.keys.resize(clauses);
  preview.at = {table_.header().applied.load(std::memory_order_acquire)};
  for (const Wanted& each : wanted)
    preview.keys[each.index] = find(EncodedClause(&requests[each.start]), lookahead_.next(), preview.at);
}

// A key that was named just now is probably pending. To read it would only take its lines from the table's
// writer, which is about to change them.
bool Previewer::is_worth_finding(const EncodedClause& clause) {
  const auto tag = static_cast<std::uint32_t>(clause.hash() >> 32);
  const bool is_recent = std::exchange(recent_[clause.hash() % recent_.size()], tag) == tag;
  const bool needs_more =
      clause.verb() == Verb::unchanged || clause.verb() == Verb::equals || clause.names_client();
  return static_cast<int>(!is_recent) & static_cast<int>(!needs_more);
}

[[gnu::always_inline]] inline Preview::Key Previewer::find(const EncodedClause& clause, std::uint64_t probed,
                                                           Sequence at) const {
  const table::Key key(table::Space::user, clause.key(), clause.hash());
  const table::View::Place place = table_.locate(key, probed);
  const auto size = static_cast<std::uint32_t>(place.shape.value_size());
  const bool has_number = static_cast<int>(clause.reads_number()) &
                          static_cast<int>(std::uint64_t{clause.offset()} + sizeof(std::int64_t) <= size);
  // Without a number, it reads the entry's start, which costs less than a branch.
  const std::uint64_t offset = (place.shape.value_offset() + clause.offset()) & -std::uint64_t{has_number};
  const auto number = static_cast<std::int64_t>(table::peek_unaligned(table_.at(place.offset + offset)));
  table::fence<std::memory_order_acquire>();
  if (table_.changed_since(place.offset, key.hash, at.value)) return {};
  if (!place) return {Preview::Key::kMissing};
  // The sequencer compares such a value with the old one, so it must fetch the entry anyway.
  if (clause.verb() == Verb::put && size == clause.bytes().size()) return {};
  return {size, number};
}

}  // namespace tidecast::writes
