#include "layouts/field_reader.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "layouts/written_range.hpp"
#include "tidecast/client.hpp"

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

// A client refuses only once for a number that it carries and has lost, so no later try may hide that.
class Losses {
 public:
  // `readings` are of `count` queries, and of the batch's ends if it has them. An end passes no number, so
  // its refusal holds for every query.
  [[gnu::cold]] void note(std::span<const Reading> readings, std::size_t count) {
    const std::size_t ends = (readings.size() - count) / 2;
    for (std::size_t at = 0; at < readings.size(); ++at) {
      const Reading& each = readings[at];
      if (each.refusal != Refusal::discarded && each.reason != "too_old") continue;
      const Reading loss{.refusal = each.refusal,
                         .reason = each.refusal == Refusal::discarded ? "discarded" : "too_old"};
      by_query_.resize(count);
      if (at - ends < count) {
        by_query_[at - ends] = loss;
      } else {
        std::ranges::fill(by_query_, loss);
      }
    }
  }

  // The last try's readings, with the noted refusals in their places.
  [[gnu::always_inline]] std::span<const Reading> put_in(std::span<const Reading> readings,
                                                         std::vector<Reading>& room) {
    if (by_query_.empty()) [[likely]]
      return readings;
    for (std::size_t at = 0; at < readings.size(); ++at)
      if (by_query_[at]) by_query_[at] = readings[at];
    return room = by_query_;
  }

 private:
  std::vector<Reading> by_query_;
};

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

// With no call, for the usual sizes of a name.
[[gnu::always_inline]] inline bool is_same_name(std::string_view left, std::string_view right) {
  const std::size_t size = left.size();
  if (size != right.size()) return false;
  const auto ends_agree = [&]<class Word>(Word) {
    const auto differ = [&](std::size_t at) {
      return load<Word>(to_bytes(left).data() + at) ^ load<Word>(to_bytes(right).data() + at);
    };
    return (differ(0) | differ(size - sizeof(Word))) == 0;
  };
  if (size - 4 <= 4) return ends_agree(std::uint32_t{});
  return size - 8 <= 8 ? ends_agree(std::uint64_t{}) : left == right;
}

// Keys of one layout mostly differ at their ends.
[[gnu::always_inline]] inline bool is_same_key(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  if (left.data() == right.data()) return true;
  return (left.empty() || left.back() == right.back()) && left == right;
}

[[gnu::noinline]] FieldValue any_value_in(const Field& field, std::uint32_t offset,
                                          std::optional<std::string_view> bytes) {
  if (!bytes || offset + bytes->size() < field.least_end()) return {.name = field.name};
  return to_field_value(field, field.in_range(bytes->substr(field.offset - offset, field.size)));
}

// `bytes` are those of a range that starts at `offset`.
[[gnu::always_inline]] inline void take_value(const Field& field, std::uint32_t offset,
                                              const std::optional<std::string_view>& bytes,
                                              FieldValue& value) {
  const std::size_t from = field.offset - offset;
  if (field.type == Type::integer && bytes && from + sizeof(std::int64_t) <= bytes->size()) [[likely]] {
    value.type = FieldValue::Type::integer;
    value.name = field.name;
    value.number = load<std::int64_t>(to_bytes(*bytes).data() + from);
    value.data = {};
  } else {
    value = any_value_in(field, offset, bytes);
  }
}

// These vectors only grow, so that a read need not fill them first.
template <class Item>
[[gnu::always_inline]] inline Item* room_for(std::vector<Item>& items, std::size_t count) {
  if (items.size() < count) [[unlikely]]
    items.resize(count);
  return items.data();
}

// Readers share what was decoded last, since one is kept for each ended thread of a client. It never waits
// for the mutex, which a forked child may find held.
std::shared_ptr<const Layouts> decode_shared(std::optional<std::string_view> entry) {
  struct Last {
    std::mutex mutex;
    std::string entry;
    std::weak_ptr<const Layouts> layouts;
  };
  static Last& last = *new Last;  // Other threads may read while the process exits.
  const std::unique_lock lock(last.mutex, std::try_to_lock);
  if (!lock || !entry) return decode(entry);
  if (auto known = last.layouts.lock(); known && last.entry == *entry) return known;
  auto decoded = decode(entry);
  last.entry = *entry;
  last.layouts = decoded;
  return decoded;
}

}  // namespace

void FieldReader::take(std::optional<std::string_view> entry) {
  if (version_of(entry) == version_) return;
  layouts_ = decode_shared(entry);
  guesses_ = {};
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
  const std::size_t count = queries.size();
  std::size_t fields = 0;
  for (const FieldQuery& query : queries) fields += query.fields.size();
  Query* const asked = room_for(queries_, count + 2) + 1;
  const char** const objections = room_for(objections_, count);
  Losses losses;
  for (bool has_ends = count >= kLeastForEnds && count + 2 <= kMostBatchQueries;; has_ends = false) {
    Cursor next{room_for(ranges_, fields + count), room_for(places_, fields)};
    for (std::size_t at = 0; at < count; ++at) {
      const Range* const first = next.range;
      objections[at] = plan(queries[at].fields, next);
      if (!has_ends) *next.range++ = kVersionRange;
      asked[at] = {{first, next.range}, queries[at].after};
    }
    if (has_ends) asked[-1] = asked[count] = {{&kVersionRange, 1}};
    room_for(values_, fields);
    const auto readings = read(has_ends ? std::span(asked - 1, count + 2) : std::span(asked, count));
    const Reading* newer = nullptr;
    if (has_ends) {
      const auto own = readings.subspan(1, queries.size());
      if (!readings.front() || !readings.back()) losses.note(readings, count);
      const bool ends_agree = !is_outdated_by(readings.front()) && !is_outdated_by(readings.back());
      if (ends_agree && lie_between(own, readings.front(), readings.back())) [[likely]]
        return losses.put_in(own, refusals_);
    } else {
      for (const Reading& reading : readings) newer = is_outdated_by(reading) ? &reading : newer;
      if (!newer) [[likely]]
        return losses.put_in(readings, refusals_);
    }
    losses.note(readings, count);
    if (!std::exchange(is_kept, true)) queries = keep(queries);
    if (const Reading loaded = newer ? load(newer->sequence, read) : Reading(); !loaded) {
      refusals_.assign(queries.size(), loaded);
      return losses.put_in(refusals_, refusals_);
    }
  }
}

[[gnu::noinline]] const char* FieldReader::resolve(const tidecast::Field& asked, Guess& guess) const {
  const Layout* const layout = active_at(*layouts_, asked.key);
  const Field* const field = layout ? layout->find(asked.name) : nullptr;
  if (!field) return layout ? "no_field" : "no_layout";
  guess = {layout, field, field->name};
  return nullptr;
}

// It plans nothing if it has an objection, which stands only if the read confirms these layouts.
[[gnu::always_inline]] inline const char* FieldReader::plan_fields(std::span<const tidecast::Field> fields,
                                                                   Cursor& next) {
  if (fields.size() > kMaxReadKeys) return "too_many_keys";
  auto [range, place] = next;
  for (std::size_t at = 0; at < fields.size(); ++at) {
    const auto& [key, name] = fields[at];
    // Only one layout can match a key.
    Guess& guess = guesses_[at % kGuesses];
    if (!is_same_name(name, guess.name) || !guess.layout || !guess.layout->pattern().matches(key))
        [[unlikely]] {
      if (const char* const objection = resolve(fields[at], guess)) return objection;
    }
    const Field& field = *guess.field;
    if (at == 0 || !is_same_key(range[-1].key, key) || !try_to_share(range[-1], field))
      *range++ = range_of(key, field);
    *place++ = {&field, static_cast<std::size_t>(range - 1 - next.range)};
  }
  next = {range, place};
  return nullptr;
}

std::span<const FieldReading> FieldReader::read_fields(std::span<const FieldQuery> queries,
                                                       const Read& read) {
  const auto readings = read_exactly(
      queries, read,
      [&](auto fields, Cursor& next) __attribute__((always_inline)) { return plan_fields(fields, next); });
  FieldReading* const results = room_for(readings_, queries.size());
  const Place* place = places_.data();
  FieldValue* value = values_.data();
  for (std::size_t query = 0; query < queries.size(); ++query) {
    const Reading& reading = readings[query];
    FieldReading& result = results[query];
    const std::size_t count = queries[query].fields.size();
    if (const char* const objection = objections_[query]; objection || !reading) [[unlikely]] {
      result = {reading ? Reading{.refusal = Refusal::invalid, .reason = objection} : reading};
      place += objection ? 0 : count;
      continue;
    }
    static_cast<Reading&>(result) = reading;
    result.values = {};
    result.fields = {value, count};
    const Range* const ranges = queries_[1 + query].ranges.data();
    const auto* const bytes = reading.values.data();
    for (const Place* const end = place + count; place != end; ++place)
      take_value(*place->field, ranges[place->range].offset, bytes[place->range], *value++);
  }
  return {results, queries.size()};
}

RecordReading FieldReader::read_records(SequenceNumber after, Reader::Keys keys, const Read& read) {
  whole_values_.clear();
  for (const std::string_view key : keys) whole_values_.push_back({key, {}});
  const FieldQuery query{whole_values_, after};
  std::span queries(&query, 1);
  const auto plan = [](std::span<const tidecast::Field> fields, Cursor& next) -> const char* {
    for (const tidecast::Field& field : fields) *next.range++ = {field.key};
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

RecordPage FieldReader::find_records(const Search& search, const Find& find, const Read& read) {
  kept_cursor_.assign(search.cursor);
  kept_words_.assign(search.pattern);
  for (const std::string_view part : search.parts) kept_words_.append(part);
  kept_parts_.clear();
  const char* word = kept_words_.data() + search.pattern.size();
  for (const std::string_view part : search.parts)
    kept_parts_.emplace_back(std::exchange(word, word + part.size()), part.size());
  Search kept{{kept_words_.data(), search.pattern.size()}, kept_parts_, kept_cursor_, search.after};

  // Later layouts know nothing of one that was dropped. So a page with a key that they do not name is taken
  // again, unless their entry has not been written since. A node of release 0.9.0 does not tell that, so
  // there the layouts must be the same before the page and after it.
  for (std::optional<Version> before;; before = version_) {
    const GroupPage page = find(kept);
    if (!page) return {page};
    const Reading later = refresh(page.sequence, read);
    if (!later) return {{later, {}, kept_cursor_}};
    records_.clear();
    for (std::size_t at = 0; at < page.keys.size(); ++at)
      records_.emplace_back(active_at(*layouts_, page.keys[at], page.sequence.value), page.values[at]);
    if (std::ranges::all_of(records_, &Record::has_layout) || later.sequence.value == page.sequence.value ||
        version_ == Version::none)
      return {page, records_};
    kept.after = later.sequence;
    const Query query{{&kWrittenRange, 1}, kept.after};
    const Reading last = read({&query, 1}).front();
    if (!last) return {{last, {}, kept_cursor_}};
    Bytes bytes = to_bytes(last.values.front().value_or(""));
    const std::optional written = tidecast::take<std::uint64_t>(bytes);
    if (written ? *written <= page.sequence.value : version_ == before) return {page, records_};
  }
}

}  // namespace tidecast::layouts
