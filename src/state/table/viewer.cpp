#include "table/viewer.hpp"

#include <algorithm>
#include <utility>

#include "table/spans.hpp"

namespace tidecast::table {

Reading Viewer::read(Instant now, std::uint64_t after, Reader::Keys keys) {
  if (keys.size() > kMaxReadKeys) return {.refusal = Refusal::invalid, .reason = "too_many_keys"};
  after_ = after;
  key_count_ = keys.size();
  copies_used_ = 0;
  wanted_.clear();
  for (const std::string_view key : keys) {
    if (key.size() > kMaxKeyBytes) return {.refusal = Refusal::invalid, .reason = "key_too_long"};
    const std::uint64_t hash = hash_key(Space::user, key);
    view_.prefetch_slot(hash);
    wanted_.emplace_back(Space::user, key, hash);
  }
  return retry(now);
}

Reading Viewer::retry(Instant now) {
  const Header& header = view_.header();
  const std::uint64_t generation = header.generation.load(std::memory_order_acquire);
  if (now.time_since_epoch().count() >= header.deadline_ns.load(std::memory_order_acquire))
    return stale(now, name(header.condition.load(std::memory_order_relaxed)));
  const std::uint64_t sequence = header.applied.load(std::memory_order_acquire);
  if (sequence < after_) return {.refusal = Refusal::behind, .reason = "behind", .sequence = sequence};

  if (std::exchange(generation_, generation) != generation)
    for (Wanted& wanted : wanted_) wanted.held = false;
  if (after_ != 0 && after_ <= header.last_discarded.load(std::memory_order_relaxed) &&
      wanted_.size() == key_count_)
    wanted_.emplace_back(Space::system, kSpansKey, hash_key(Space::system, kSpansKey));
  if (!gather(sequence) || header.generation.load(std::memory_order_acquire) != generation)
    return stale(now, kBusy);

  if (wanted_.size() > key_count_ &&
      covers(to_bytes(value_of(wanted_.back()).value_or("")), {{after_}, {after_}}))
    return {.refusal = Refusal::discarded, .reason = "discarded", .sequence = sequence};
  values_.resize(key_count_);
  for (std::size_t i = 0; i < key_count_; ++i) values_[i] = value_of(wanted_[i]);
  return {.sequence = sequence, .values = values_};
}

Reading Viewer::stale(Instant now, std::string_view reason) const {
  const std::int64_t proven = view_.header().proven_ns.load(std::memory_order_relaxed);
  const std::int64_t now_ns = now.time_since_epoch().count();
  const std::uint64_t age_us = proven > 0 && proven < now_ns ? (now_ns - proven) / 1000 : 0;
  return {.refusal = Refusal::stale, .reason = reason, .age_us = age_us};
}

// The stripe comes last, since it vouches that the entry was still this key's.
bool Viewer::changed_since(const Wanted& wanted, std::uint64_t sequence) const {
  if (wanted.place && peek(view_.at(wanted.place.offset)) > sequence) return true;
  const auto& stripe = view_.header().stripes[wanted.key.hash % Header::kStripes];
  return stripe.load(std::memory_order_acquire) > sequence;
}

// Brings every copy up to `sequence`. False if a later write has reached one of the keys.
bool Viewer::gather(std::uint64_t sequence) {
  for (Wanted& wanted : wanted_) {
    wanted.held = wanted.held && !changed_since(wanted, sequence_);
    if (!wanted.held) view_.prefetch_entry(view_.guess(wanted.key.hash));
  }
  sequence_ = sequence;

  bool whole = true;
  for (Wanted& wanted : wanted_) {
    if (wanted.held) continue;
    wanted.place = view_.locate(wanted.key);
    if (wanted.place) copy(wanted);
    fence<std::memory_order_acquire>();
    wanted.held = !changed_since(wanted, sequence);
    whole &= wanted.held;
  }
  return whole;
}

void Viewer::copy(Wanted& wanted) {
  const Shape shape = wanted.place.shape;
  const std::size_t size = round_up(shape.value_size(), kBlock);
  if (size > wanted.copy_room) {
    // Doubling bounds the room left behind by a value that grows between tries.
    wanted.copy_room = std::max(size, 2 * wanted.copy_room);
    wanted.copy_at = std::exchange(copies_used_, copies_used_ + wanted.copy_room);
    if (copies_.size() < copies_used_) copies_.resize(copies_used_);
  }
  if (size != 0)
    racy_copy(copies_.data() + wanted.copy_at, view_.at(wanted.place.offset + shape.value_offset()), size);
}

std::optional<std::string_view> Viewer::value_of(const Wanted& wanted) const {
  if (!wanted.place) return std::nullopt;
  return to_text({copies_.data() + wanted.copy_at, wanted.place.shape.value_size()});
}

}  // namespace tidecast::table
