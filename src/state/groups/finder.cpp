#include "groups/finder.hpp"

#include "table/import_marker.hpp"

namespace tidecast::groups {
namespace {

using table::Viewer;

constexpr std::size_t kLeastPageKeys = 30;

}  // namespace

GroupPage Finder::find(Instant now, const Search& search) {
  most_keys_ = kMostKeys;
  has_long_values_ = false;
  gathered_in_.reset();
  return retry(now, search);
}

void Finder::move_to(const table::View& view) {
  viewer_.move_to(view_ = view);
  gathered_in_.reset();
}

std::size_t Finder::memory() const {
  return sizeof *this + viewer_.memory() + members_.memory() + ranges_.capacity() * sizeof(Range);
}

GroupPage Finder::retry(Instant now, const Search& search) {
  const table::Header& header = view_.header();
  const std::uint64_t generation = header.generation.load(std::memory_order_acquire);
  if (!view_.is_fresh(now)) return {Viewer::stale(view_, now)};

  const bool has_members = std::exchange(gathered_in_, generation) == generation;
  const bool keeps_members = has_members && (proven_at_ || members_.are_unchanged());
  // A smaller page is copied sooner, so a large group that keeps changing cannot starve its reader.
  if (has_members && !keeps_members &&
      ((members_.has_more() && bytes_left_out_ == 0) || !search.cursor.empty()))
    most_keys_ = std::max(most_keys_ / 2, kLeastPageKeys);
  Reading reading = keeps_members ? viewer_.retry(now) : read_members(now, search);
  if (is_cut(reading)) {
    has_long_values_ = true;
    reading = read_members(now, search);
  }
  if (reading && bytes_left_out_ != 0) reading = prove_page_full(now, reading);
  if (gathered_in_) reading = confirm(now, reading);

  if (header.generation.load(std::memory_order_acquire) != generation)
    return {Viewer::stale(view_, now, Viewer::kBusy)};
  if (!reading) return {reading};
  return {reading, members_.keys(), members_.has_more() ? members_.keys().back() : ""};
}

Reading Finder::read_members(Instant now, const Search& search) {
  proven_at_.reset();
  if (const Reading refusal = members_.gather(view_, search, most_keys_); !refusal) {
    gathered_in_.reset();
    return refusal.refusal == Refusal::stale ? Viewer::stale(view_, now, refusal.reason) : refusal;
  }
  bytes_left_out_ = 0;
  const std::optional<Range> left_out = has_long_values_ ? fit_page() : std::nullopt;
  const std::uint32_t share =
      has_long_values_ ? UINT32_MAX : most_bytes_ / std::max<std::size_t>(members_.keys().size(), 1);
  ranges_.clear();
  for (const std::string_view key : members_.keys()) ranges_.push_back({key, 0, share});
  if (left_out) ranges_.push_back(*left_out);
  const Query query{ranges_, search.after};
  return viewer_.read(now, {&query, 1}).front();
}

bool Finder::is_cut(const Reading& reading) const {
  return std::ranges::any_of(
      reading.values, [&](const auto& value) { return value.value_or("").size() == ranges_.front().size; });
}

// The sizes may be those of a write that is half done. So it returns the last byte of the first value that is
// left out, to be read with the page.
std::optional<Range> Finder::fit_page() {
  std::size_t bytes = 0, count = 0;
  std::optional<Range> left_out;
  for (const std::string_view key : members_.keys()) {
    const std::uint32_t size = view_.locate(table::BareKey{table::Space::user, key}).shape.value_size();
    bytes += size;
    bytes <= most_bytes_ ? ++count : bytes_left_out_ += size;
    if (bytes > most_bytes_ && !left_out) left_out = {key, size - 1, 1};
  }
  members_.end_page_at(count);
  return left_out;
}

Reading Finder::prove_page_full(Instant now, Reading reading) {
  std::size_t bytes = reading.values.back().value_or("").empty() ? 0 : ranges_.back().offset + 1;
  reading.values = reading.values.first(members_.keys().size());
  for (const auto& value : reading.values) bytes += value.value_or("").size();
  if (bytes > most_bytes_) return reading;
  gathered_in_.reset();
  return Viewer::stale(view_, now, Viewer::kBusy);
}

// On a primary, a busy group always has a change that is not committed. So the members are proven together
// with the newest values, and then wait with them to be published.
Reading Finder::confirm(Instant now, const Reading& reading) {
  Reading refusal = reading;
  if (reading) {
    refusal = std::exchange(proven_at_, {}) == reading.sequence ? Reading{} : vouch(now, reading.sequence);
    if (refusal && std::ranges::all_of(reading.values, &std::optional<std::string_view>::has_value))
      return reading;
    if (refusal) return Viewer::stale(view_, now, name(table::Condition::damaged));
  }
  if (refusal.reason == Viewer::kBusy && !proven_at_) {
    if (const auto decided = viewer_.copy_decided(); decided && vouch(now, *decided)) proven_at_ = decided;
  }
  return refusal;
}

// An unfinished import may not have reached all of a group's keys.
Reading Finder::vouch(Instant now, std::uint64_t sequence) const {
  switch (table::import_at(view_, sequence)) {
    case table::Import::unfinished: return Viewer::stale(view_, now, kImporting);
    case table::Import::damaged: return Viewer::stale(view_, now, name(table::Condition::damaged));
    case table::Import::changed: break;
    case table::Import::none:
      if (members_.hold_at(sequence)) return {};
  }
  return Viewer::stale(view_, now, Viewer::kBusy);
}

}  // namespace tidecast::groups
