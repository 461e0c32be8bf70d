#include "writes/evaluator.hpp"

#include <ranges>

#include "base/error.hpp"

namespace tidecast::writes {

void Evaluator::start(const Requests& requests, std::span<const Finding> findings, std::uint64_t room,
                      std::span<Sum> sums, table::Arena& lengthened) {
  const std::size_t steps = requests.draft.steps.size();
  steps_ = requests.draft.steps.data();
  slots_ = requests.draft.slots.data();
  bytes_ = requests.draft.bytes.data();
  requests_ = requests.bytes.data();
  has_read_requests_ = false;
  found_ = findings.data();
  most_growth_ = 0;
  room_ = room;
  sums_ = sums.data();
  lengthened_ = &lengthened;
  if (requests.draft.reads_date) unix_us_ = requests.date.unix_us();
  take_back(0);
  if (effects_.size() >= steps) return;
  effects_.resize(steps);
  changes_.resize(steps);
}

// Each byte comes from the newest effect that has it, or else stays as it is stored.
void Evaluator::overlay(Index source, std::uint32_t offset, MutableBytes stored) const {
  static_assert(kMaxEqualsBytes <= std::numeric_limits<std::uint64_t>::digits);
  // A bit for each of the bytes that lie before this offset of the value.
  const auto before = [&](std::size_t end) {
    return _bzhi_u64(UINT64_MAX, std::clamp<std::size_t>(end, offset, offset + stored.size()) - offset);
  };
  std::uint64_t unknown = before(SIZE_MAX);
  for (; source != Draft::kNone && unknown != 0; source = last_effect(steps_[source].earlier)) {
    const Draft::Slot& changed = slots_[steps_[source].slot];
    const std::uint64_t has = before(changed.offset + changed.size) & ~before(changed.offset);
    for (std::uint64_t left = has & unknown; left != 0; left &= left - 1) {
      const std::size_t at = std::countr_zero(left);
      stored[at] = effects_[source].bytes[offset + at - changed.offset];
    }
    unknown &= ~has;
  }
}

GuardReason Evaluator::run_on_unusual_number(Index index, std::int64_t number, std::int32_t size,
                                             Sequence by) {
  const Draft::Step& step = steps_[index];
  if (step.verb == Verb::load_divisor) {
    divisor_ = number;
    return number == 0 ? GuardReason::zero_divisor : GuardReason::none;
  }
  if (step.verb == Verb::recent) {
    if (!unix_us_) return GuardReason::clock;
    if (number > *unix_us_ + kDateToleranceUs) return GuardReason::future;
    return number >= *unix_us_ - step.number ? GuardReason::none : GuardReason::limit;
  }
  __int128_t amount = __int128_t{loaded_} * step.number;
  if (steps_[index - 1].verb == Verb::load_divisor) amount /= divisor_;
  const __int128_t sum = number + amount;
  if (sum < -kMaxInteger || sum > kMaxInteger) return GuardReason::overflow;
  return note_sum(index, static_cast<std::int64_t>(sum), size, by);
}

std::uint64_t Evaluator::written(const Draft::Step& step) const {
  const Index last = last_effect(step.earlier);
  return last != Draft::kNone ? effects_[last].by.value : found_[step.slot].word;
}

Explanation Evaluator::explain(Index index, GuardReason reason) {
  const auto place_of = [&](const Draft::Step& step) {
    const Draft::Slot& slot = slots_[step.slot];
    return Explanation::Place{to_text({bytes_ + slot.key, slot.key_size}),
                              slot.need <= Draft::Need::bytes ? std::optional(slot.offset) : std::nullopt};
  };
  const Draft::Step& step = steps_[index];
  Explanation explanation{place_of(step)};
  const auto with_numbers = [&](std::int64_t found, std::int64_t bound) {
    numbers_ = {found, bound};
    explanation.found = to_text(bytes_of(numbers_[0]));
    explanation.bound = to_text(bytes_of(numbers_[1]));
    explanation.has_numbers = true;
  };

  if (reason == GuardReason::missing || reason == GuardReason::importing) {
    explanation.place.offset.reset();
  } else if (reason == GuardReason::changed) {
    with_numbers(static_cast<std::int64_t>(written(step)), step.number);
  } else if (step.verb == Verb::recent && (reason == GuardReason::limit || reason == GuardReason::future)) {
    with_numbers(read_number(step),
                 unix_us_.value() + (reason == GuardReason::limit ? -step.number : kDateToleranceUs));
  } else if (reason == GuardReason::limit) {
    with_numbers(read_number(step), step.verb > Verb::load ? loaded_ : step.number);
    if (step.verb > Verb::load) explanation.bound_place = place_of(steps_[index - 1]);
  } else if (reason == GuardReason::differs) {
    const std::string_view found = to_text(read_compared(step)),
                           bound = to_text({bytes_ + step.operand, found.size()});
    const std::size_t same = std::ranges::mismatch(found, bound).in1 - found.begin();
    const std::size_t start = same - same % Explanation::kMostBytes;
    explanation.place.offset = slots_[step.slot].offset + start;
    explanation.found = found.substr(start, Explanation::kMostBytes);
    explanation.bound = bound.substr(start, Explanation::kMostBytes);
  }
  return explanation;
}

Evaluator::Verdict Evaluator::run_unusual(Index index, std::int32_t size, Attempt& attempt) {
  const Draft::Step& step = steps_[index];
  const Draft::Slot& slot = slots_[step.slot];
  const auto put = [&](const std::byte* base) {
    replace(index, size, base + step.operand, static_cast<std::int32_t>(slot.size), attempt);
  };
  if (step.verb == Verb::put) {
    put(bytes_);
    attempt.differs |= spans_of(index) != nullptr;
    return {};
  }

  const Index last = last_effect(step.earlier);
  if (size == Finding::kMissing) {
    if (step.verb == Verb::set_default) put(read_requests());
    attempt.differs |= step.verb != Verb::absent;
    const bool needs_key = slot.need <= Draft::Need::written || step.verb == Verb::exists;
    const bool has_removed_it = last != Draft::kNone && effects_[last].by == attempt.by;
    return {needs_key ? GuardReason::missing : GuardReason::none,
            has_removed_it ? Question::none : Question::is_importing};
  }

  switch (step.verb) {
    case Verb::set_default:
      if (size < step.number) lengthen(index, size, attempt);
      return {};
    case Verb::remove: replace(index, size, nullptr, Finding::kMissing, attempt); return {};
    case Verb::absent: return {GuardReason::exists};
    case Verb::exists: return {};
    case Verb::unchanged: {
      const std::uint64_t since = std::max<std::int64_t>(step.number, 0);
      if (since >= attempt.by.value) return {GuardReason::future};
      return {written(step) <= since ? GuardReason::none : GuardReason::changed, Question::is_discarded};
    }
    default: return {std::int64_t{slot.offset} + slot.size > size ? GuardReason::range : check_equal(step)};
  }
}

// The value keeps its `size` bytes, and gets the rest from the default.
void Evaluator::lengthen(Index index, std::int32_t size, Attempt& attempt) {
  const Draft::Step& step = steps_[index];
  const Draft::Slot& slot = slots_[step.slot];
  require(step.number <= slot.size, "a default is as long as it makes a value");
  std::byte* const value = lengthened_->take(slot.size);
  std::copy_n(read_requests() + step.operand, slot.size, value);

  std::vector<Index> patches;
  Index last = last_effect(step.earlier);
  for (; last != Draft::kNone && slots_[steps_[last].slot].need == Draft::Need::word;
       last = last_effect(steps_[last].earlier))
    patches.push_back(last);
  std::copy_n(last != Draft::kNone ? effects_[last].bytes : found_[step.slot].bytes, size, value);
  for (const Index patch : std::views::reverse(patches)) {
    const Draft::Slot& changed = slots_[steps_[patch].slot];
    std::copy_n(effects_[patch].bytes, changed.size, value + changed.offset);
  }
  replace(index, size, value, static_cast<std::int32_t>(slot.size), attempt);
  attempt.differs = true;
}

Bytes Evaluator::read_compared(const Draft::Step& step) {
  const Draft::Slot& slot = slots_[step.slot];
  require(step.verb == Verb::equals && slot.size <= compared_.size(), "EQUALS is within its limit");
  const MutableBytes value = std::span(compared_).first(slot.size);
  if (const std::byte* const stored = found_[step.slot].bytes) copy_bytes({stored, slot.size}, value);
  const std::size_t head = std::min(value.size(), kMaxEqualsBytes);
  overlay(last_effect(step.source), slot.offset, value.first(head));
  if (head < value.size()) overlay(last_effect(step.source), slot.offset + head, value.subspan(head));
  return value;
}

GuardReason Evaluator::check_equal(const Draft::Step& step) {
  const Bytes value = read_compared(step);
  return std::ranges::equal(value, Bytes(bytes_ + step.operand, value.size())) ? GuardReason::none
                                                                               : GuardReason::differs;
}

void Evaluator::replace(Index index, std::int32_t old_size, const std::byte* bytes, std::int32_t size,
                        Attempt& attempt) {
  const auto cost = [key_size = slots_[steps_[index].slot].key_size](std::int32_t value_size) {
    return value_size == Finding::kMissing
               ? 0
               : static_cast<std::int64_t>(table::Table::cost(key_size, value_size));
  };
  most_growth_ += cost(size);
  freed_ += std::max<std::int64_t>(cost(old_size) - cost(size), 0);
  if (attempt.grow(cost(size) - cost(old_size), room_)) note_effect(index, attempt.by, bytes, size);
}

}  // namespace tidecast::writes
