#include "writes/lookahead.hpp"

#include "writes/request_format.hpp"

namespace tidecast::writes {

// The loops are short and take no branch on a clause: a prefetch holds up the processor until its address is
// translated, and only those issued close together overlap that wait.
void Lookahead::fetch(std::span<const Bytes> batches) {
  const std::span<const Touch> touches = list(batches);
  next_ = 0;
  for (const Touch& touch : touches) table_.prefetch_slot(touch.hash);
  for (const Touch& touch : touches) probed_[touch.clause] = table_.probe(touch.hash);
  for (const Touch& touch : touches) __builtin_prefetch(table_.at(table_.entry_in(probed_[touch.clause])));
  for (const Touch& touch : touches) {
    const std::byte* entry = table_.at(table_.entry_in(probed_[touch.clause]));
    __builtin_prefetch(entry + touch.key_end - 1);
    __builtin_prefetch(entry + touch.read);
  }
}

std::span<const Lookahead::Touch> Lookahead::list(std::span<const Bytes> batches) {
  std::size_t count = 0;
  std::uint16_t index = 0;
  for (const Bytes requests : batches) {
    const std::byte* const end = requests.data() + requests.size();
    for (const std::byte* at = requests.data(); at != end && index < kMostClauses; ++index) {
      const EncodedClause clause(at);
      at = clause.end();
      const auto key_end =
          static_cast<std::uint16_t>(table::kKeyOffset + round_up(clause.key().size(), table::kBlock));
      const bool reads = clause.verb() >= Verb::add && clause.verb() <= Verb::at_least;
      const std::uint32_t offset = std::min<std::uint32_t>(clause.offset(), kMaxValueBytes - 1);
      touches_[count] = {clause.hash(), (key_end + offset) & -std::uint32_t{reads}, key_end, index};
      // A key that is probably pending is left to the table's writer, which is about to change it.
      count += static_cast<int>(!clause.names_client()) & static_cast<int>(!overlay_.fetch(clause.hash()));
    }
  }
  return {touches_.data(), count};
}

}  // namespace tidecast::writes
