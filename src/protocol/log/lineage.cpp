#include "log/lineage.hpp"

#include <algorithm>

#include "log/epochs.hpp"

namespace tidecast::log {
namespace {

using Entries = std::span<const EpochStart>;

bool is_restore(const EpochStart& before, const EpochStart& start) {
  return spans_restore(before.epoch, start.epoch);
}

bool has_restore(Entries entries) { return std::ranges::adjacent_find(entries, is_restore) != entries.end(); }

// Both begin with the last entry that they share.
bool are_related_from(Entries own, Entries other) {
  if (!has_restore(own)) return !has_restore(other);
  return own.size() == 2 && other.size() >= 2 && is_restore(other[0], other[1]) &&
         own[1].position == other[1].position && !has_restore(other.subspan(1));
}

}  // namespace

History lineage(Entries epochs, Position end) {
  std::size_t size = epochs.size();
  // A restore's opening is longer than others, but by less than any record.
  for (Entries rest = epochs; rest.size() >= 2; rest = rest.first(rest.size() - 1)) {
    if (end - rest.back().position >= kOpeningBytes + sizeof(RecordHeader)) break;
    if (has_restore(rest.last(2))) {
      size = rest.size();
      break;
    }
    end = rest.back().position;
  }
  return History::of(std::as_bytes(epochs.first(size).last(std::min(size, History::length))));
}

bool is_unused(const History& history) {
  const Entries entries = history.entries();
  return entries.empty() || (entries.size() >= 2 && has_restore(entries.last(2)));
}

Position restore_at(const History& lineage) {
  return lineage.size > 0 && is_unused(lineage) ? lineage.entries().back().position : Position{};
}

bool is_unused_but_for_openings(const History& lineage, Position end) {
  return is_unused(lineage) || end.value == lineage.size * kOpeningBytes;
}

bool is_related(const History& own, const History& other) {
  const Entries mine = own.entries(), theirs = other.entries();
  for (std::size_t index = mine.size(); index-- > 0;) {
    const auto same = std::ranges::find(theirs, mine[index]);
    if (same != theirs.end()) return are_related_from(mine.subspan(index), {same, theirs.end()});
  }
  return false;
}

std::optional<Position> shared_prefix(const Point& own, const History& other) {
  if (other.size == 0) return Position{};
  Outline outline(other.entries().back().epoch);
  outline.add({other.entries(), true});
  const std::optional<Shared> shared = outline.compare(own.history.entries(), own.position);
  return shared && shared->is_exact ? std::optional(shared->most) : std::nullopt;
}

}  // namespace tidecast::log
