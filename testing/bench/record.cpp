#include "bench/record.hpp"

namespace tidecast::bench {

std::int64_t fill_delta(const Plan& plan, std::span<const Leg> legs, std::uint64_t index, std::size_t leg) {
  return Stamp{std::min<std::uint64_t>(legs[leg].since, index), plan.amount(index, leg)}.packed();
}

Record::Record(Workload workload, KeyNumber key, Stamp stamp) {
  const std::uint64_t seed = noise(key, workload == Workload::records ? stamp.index : 0);
  const auto step = static_cast<std::uint32_t>(seed >> 32) | 1;
  Words points = static_cast<std::uint32_t>(seed) + Words{0, 1, 2, 3, 4, 5, 6, 7} * step;
#pragma GCC unroll 13
  for (Words& words : words_) {
    words = (points ^ (points >> 15)) * 0x2c1b3c6d;
    points += 8 * step;
  }
  std::byte* field = reinterpret_cast<std::byte*>(words_) + Field::offset_in(key);
  if (workload == Workload::fields) {
    const Field changed(key, stamp);
    // Word by word and without a branch, since sizes differ from key to key.
    for (std::size_t at = 0; at < Field::kMostBytes; at += 8) {
      const std::byte* from = at < changed.view().size() ? to_bytes(changed.view()).data() : field;
      store_at(field + at, load<std::uint64_t>(from + at));
    }
  } else {
    store_at(field, stamp.packed());
  }
}

[[gnu::flatten]] std::optional<Stamp> Record::verify(Workload workload, KeyNumber key,
                                                     std::string_view value) {
  if (value.size() != kRecordBytes) return std::nullopt;
  const Stamp stamp = Stamp::unpack(load<std::int64_t>(to_bytes(value).data() + Field::offset_in(key)));
  if (stamp.balance != 0 && workload != Workload::fills) return std::nullopt;
  if (Record(workload, key, stamp).view() != value) return std::nullopt;
  return stamp;
}

}  // namespace tidecast::bench
