#include "layouts/field_reader.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::layouts {
namespace {

// Fields of one key that lie within so many bytes share a range, which saves looking the key up again.
constexpr std::uint32_t kMostSharedBytes = 128;
// A smaller batch is cheaper with the version in each query.
constexpr std::size_t kLeastForEnds = 4;

// Of those that were served.
bool lie_between(std::span<const Reading> readings, const Reading& first, const Reading& last) {
  return std::ranges::all_of(readings, [&](const Reading& each) {
    return !each || (first && last && first.sequence.value <= each.sequence.value &&
                     each.sequence.value <= last.sequence.value);
  });
}

// A field with no size is read from one byte earlier, to tell an empty one from one that the record lacks.
Range range_of(std::string_view key, const Field& field) {
  return {key, field.offset - (field.takes_rest() && field.offset > 0 ? 1 : 0), field.size};
}

bool try_to_share(Range& range, const Field& field) {
  if (field.takes_rest() || range.size > kMostSharedBytes) return false;
  const std::uint32_t from = std::min(range.offset, field.offset);
  const std::uint32_t end = std::max(range.offset + range.size, field.offset + field.size);
  if (end - from > kMostSharedBytes) return false;
  range.offset = from;
  range.size = end - from;
  return true;
}

std::optional<Value> value_in(const Field& field, const Range& range, std::optional<std::string_view> bytes) {
  if (!bytes || range.offset + bytes->size() < field.least_end()) return std::nullopt;
  return field.in_range(bytes->substr(field.offset - range.offset, field.size));
}

}  // namespace

void FieldReader::take(std::optional<std::string_view> entry) {
  if (version_of(entry) == version_) return;
  layouts_ = decode(entry);
  version_ = version_of(entry);
}

Reading FieldReader::load(SequenceNumber after, const Read& read) {
  const Range whole{kLayoutsKey};
  const Query query{{&whole, 1}, after};
  const Reading reading = read({&query, 1}).front();
  if (reading) take(reading.values.front());
  return reading;
}

Reading FieldReader::refresh(SequenceNumber after, const Read& read) {
  const Query query{{&kVersionRange, 1}, after};
  const Reading reading = read({&query, 1}).front();
  return is_outdated_by(reading) ? load(after, read) : reading;
}

std::span<const FieldQuery> FieldReader::keep(std::span<const FieldQuery> queries) {
  kept_words_.clear();
  kept_fields_.clear();
  for (const FieldQuery& query : queries) {
    kept_fields_.insert(kept_fields_.end(), query.fields.begin(), query.fields.end());
    for (const auto& [key, name] : query.fields) kept_words_.append(key).append(name);
  }
  const char* word = kept_words_.data();
  for (auto& [key, name] : kept_fields_) {
    key = {std::exchange(word, word + key.size()), key.size()};
    name = {std::exchange(word, word + name.size()), name.size()};
  }
  kept_queries_.assign(queries.begin(), queries.end());
  const tidecast::Field* field = kept_fields_.data();
  for (FieldQuery& query : kept_queries_)
    query.fields = {std::exchange(field, field + query.fields.size()), query.fields.size()};
  return kept_queries_;
}

// Each reading that it serves is of a number at which layouts_ held. `plan` adds a query's ranges, of which
// there may be one for each field.
//
// A batch first tries to make do with the version before it and after it. A layout that is the same at both
// ends was so in between, since one that is declared again has another `since`.
template <class Plan>
std::span<const Reading> FieldReader::read_exactly(std::span<const FieldQuery>& queries, const Read& read,
                                                   Plan plan) {
  bool is_kept = lifetime_ == Lifetime::one_read;
  if (is_kept) queries = keep(queries);
  std::size_t most_ranges = 0;
  for (const FieldQuery& query : queries) most_ranges += query.fields.size() + 1;
  ranges_.clear();
  ranges_.reserve(most_ranges);  // So that they do not move under the queries.
  for (bool has_ends = queries.size() >= kLeastForEnds;; has_ends = false, ranges_.clear()) {
    queries_.assign(1, {{&kVersionRange, 1}});
    objections_.clear();
    places_.clear();
    for (const FieldQuery& query : queries) {
      const std::size_t first = ranges_.size();
      objections_.push_back(plan(query.fields));
      if (!has_ends) ranges_.push_back(kVersionRange);
      queries_.push_back({std::span(ranges_).subspan(first), query.after});
    }
    if (has_ends) queries_.push_back(queries_.front());
    const std::span<const Reading> readings = read(std::span(queries_).subspan(has_ends ? 0 : 1));
    const Reading* newer = nullptr;
    if (has_ends) {
      const auto own = readings.subspan(1, queries.size());
      const bool ends_agree = !is_outdated_by(readings.front()) && !is_outdated_by(readings.back());
      if (ends_agree && lie_between(own, readings.front(), readings.back())) [[likely]]
        return own;
    } else {
      for (const Reading& reading : readings) newer = is_outdated_by(reading) ? &reading : newer;
      if (!newer) [[likely]]
        return readings;
    }
    if (!std::exchange(is_kept, true)) queries = keep(queries);
    if (const Reading loaded = newer ? load(newer->sequence, read) : Reading(); !loaded) {
      refusals_.assign(queries.size(), loaded);
      return refusals_;
    }
  }
}

// It plans nothing if it has an objection, which stands only if the read confirms these layouts.
const char* FieldReader::plan_fields(std::span<const tidecast::Field> fields) {
  if (fields.size() > kMaxReadKeys) return "too_many_keys";
  const std::size_t first_range = ranges_.size(), first_place = places_.size();
  const Layout* layout = nullptr;
  for (const auto& [key, name] : fields) {
    const bool is_same_key = layout && ranges_.back().key == key;
    if (!is_same_key) layout = active_at(*layouts_, key);
    const Field* const field = layout ? layout->find(name) : nullptr;
    if (!field) [[unlikely]] {
      ranges_.resize(first_range);
      places_.resize(first_place);
      return layout ? "no_field" : "no_layout";
    }
    if (!is_same_key || !try_to_share(ranges_.back(), *field)) ranges_.push_back(range_of(key, *field));
    places_.push_back({field, static_cast<std::uint32_t>(ranges_.size() - 1 - first_range)});
  }
  return nullptr;
}

std::span<const FieldReading> FieldReader::read_fields(std::span<const FieldQuery> queries,
                                                       const Read& read) {
  const auto readings = read_exactly(queries, read, [&](auto fields) { return plan_fields(fields); });
  readings_.resize(queries.size());
  values_.resize(places_.size());
  for (std::size_t query = 0, first = 0; query < queries.size(); ++query) {
    const Reading& reading = readings[query];
    if (const char* const objection = objections_[query]) [[unlikely]] {
      readings_[query] = {reading ? Reading{.refusal = Refusal::invalid, .reason = objection} : reading};
      continue;
    }
    const auto values = std::span(values_).subspan(first, queries[query].fields.size());
    const Place* place = places_.data() + std::exchange(first, first + values.size());
    if (!reading) [[unlikely]] {
      readings_[query] = {reading};
      continue;
    }
    for (FieldValue& value : values) {
      const auto [field, range] = *place++;
      value =
          to_field_value(*field, value_in(*field, queries_[1 + query].ranges[range], reading.values[range]));
    }
    readings_[query] = {{.sequence = reading.sequence}, values};
  }
  return readings_;
}

RecordReading FieldReader::read_records(SequenceNumber after, Reader::Keys keys, const Read& read) {
  whole_values_.clear();
  for (const std::string_view key : keys) whole_values_.push_back({key, {}});
  const FieldQuery query{whole_values_, after};
  std::span queries(&query, 1);
  const auto plan = [&](std::span<const tidecast::Field> fields) -> const char* {
    for (const tidecast::Field& field : fields) ranges_.push_back({field.key});
    return nullptr;
  };
  Reading reading = read_exactly(queries, read, plan).front();
  if (!reading) return {reading};
  reading.values = reading.values.first(keys.size());
  records_.clear();
  for (std::size_t at = 0; at < keys.size(); ++at)
    records_.emplace_back(active_at(*layouts_, ranges_[at].key), reading.values[at]);
  return {reading, records_};
}

RecordPage FieldReader::find_records(std::string_view cursor,
                                     const std::function<GroupPage(std::string_view)>& find,
                                     const Read& read) {
  const GroupPage page = find(kept_cursor_.assign(cursor));
  if (!page) return {page};
  if (const Reading later = refresh(page.sequence, read); !later) return {{later, {}, kept_cursor_}};
  records_.clear();
  for (std::size_t at = 0; at < page.keys.size(); ++at)
    records_.emplace_back(active_at(*layouts_, page.keys[at], page.sequence.value), page.values[at]);
  return {page, records_};
}

}  // namespace tidecast::layouts
