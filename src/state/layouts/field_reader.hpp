#pragma once

#include <functional>

#include "base/types.hpp"
#include "layouts/layouts.hpp"
#include "tidecast/feed.hpp"

namespace tidecast::layouts {

// A read ends with this to learn which layouts are in force at its own number.
constexpr Range kVersionRange{kLayoutsKey, 0, sizeof(Version)};

// That range does not count towards a read's limit.
inline bool has_too_many(std::span<const Range> ranges, std::size_t most = kMaxReadKeys) {
  return ranges.size() > most && (ranges.size() > most + 1 || ranges.back().key != kLayoutsKey);
}

inline FieldValue to_field_value(const Field& field, const std::optional<Value>& value) {
  constexpr std::array kTypes{FieldValue::Type::integer, FieldValue::Type::text, FieldValue::Type::bytes};
  if (!value) return {.name = field.name};
  return {kTypes[static_cast<int>(value->type)], field.name, value->number, value->bytes};
}

// The key's layout if that was active at `number`, by layouts of that number or a later one. Later ones may
// have more fields, which the record then lacks, and know nothing of a layout that was dropped.
inline const Layout* active_at(const Layouts& layouts, std::string_view key,
                               std::uint64_t number = UINT64_MAX) {
  const Layout* const layout = layouts.of_key(key);
  return layout && layout->is_active && layout->since <= number ? layout : nullptr;
}

// The fields that a change sets in the write with that number, by such layouts.
inline Record record_of(const Layouts& layouts, std::uint64_t write, const Change& change) {
  const Layout* const layout = active_at(layouts, change.key, write - 1);
  if (change.kind == Change::Kind::patch) return Record::of_patch(layout, change.offset, change.bytes);
  return {layout, change.kind == Change::Kind::put ? std::optional(change.bytes) : std::nullopt};
}

// Reads fields by name from anything that reads ranges. For one thread.
//
// It keeps the layouts that it last saw, and each read also takes the version. If that is another, it loads
// the layouts and starts again. So no name is resolved by other layouts than those of the read's own number.
class FieldReader {
 public:
  // Gives one reading for each query.
  using Read = std::function<std::span<const Reading>(std::span<const Query>)>;
  // For how many reads a result of the source lasts. The arguments of a call may lie in the last one.
  enum class Lifetime : std::uint8_t { one_read, two_reads };

  FieldReader() = default;
  explicit FieldReader(Lifetime lifetime) : lifetime_(lifetime) {}

  // Each result is valid until the next call, and for as long as the last result of `read`.
  std::span<const FieldReading> read_fields(std::span<const FieldQuery> queries, const Read& read);
  FieldReading read_fields(SequenceNumber after, std::span<const tidecast::Field> fields, const Read& read) {
    const FieldQuery query{fields, after};
    return read_fields({&query, 1}, read).front();
  }
  RecordReading read_records(SequenceNumber after, Reader::Keys keys, const Read& read);
  struct Search {
    std::string_view pattern;
    Reader::Keys parts;
    std::string_view cursor;
    SequenceNumber after;
  };
  // Gives a page, which `read` must leave intact.
  using Find = std::function<GroupPage(const Search&)>;
  RecordPage find_records(const Search& search, const Find& find, const Read& read);

  // If this is served, layouts() are those of its number, which is no lower than `after`.
  Reading refresh(SequenceNumber after, const Read& read);
  // From the entry's whole value, or its absence.
  void take(std::optional<std::string_view> entry);
  const Layouts& layouts() const { return *layouts_; }
  const std::shared_ptr<const Layouts>& shared_layouts() const { return layouts_; }
  Version version() const { return version_; }
  // For a read that ended with kVersionRange.
  bool is_outdated_by(const Reading& reading) const {
    return reading && version_of(reading.values.back()) != version_;
  }

 private:
  // Where a field lies in its query's reading.
  struct Place {
    const Field* field;
    std::size_t range;
  };
  // Where the next of each is planned.
  struct Cursor {
    Range* range;
    Place* place;
  };
  // A program asks for the same names again and again, so each place in a query remembers its last.
  struct Guess {
    const Layout* layout = nullptr;
    const Field* field = nullptr;
    std::string_view name;
  };
  static constexpr std::size_t kGuesses = 8;

  template <class Plan>
  std::span<const Reading> read_exactly(std::span<const FieldQuery>& queries, const Read& read, Plan plan);
  const char* plan_fields(std::span<const tidecast::Field> fields, Cursor& next);
  const char* resolve(const tidecast::Field& asked, Guess& guess) const;
  std::span<const FieldQuery> keep(std::span<const FieldQuery> queries);
  Reading load(SequenceNumber after, const Read& read);

  Lifetime lifetime_ = Lifetime::one_read;
  std::shared_ptr<const Layouts> layouts_ = decode(std::nullopt);
  Version version_ = Version::none;  // Of the entry, even if that holds something else.

  std::array<Guess, kGuesses> guesses_{};

  std::vector<Range> ranges_;
  std::vector<Query> queries_;
  std::vector<const char*> objections_;  // For each query: why its names cannot be read, or null.
  std::vector<Place> places_;

  std::string kept_words_, kept_cursor_;  // Copies of the arguments.
  std::vector<tidecast::Field> kept_fields_, whole_values_;
  std::vector<FieldQuery> kept_queries_;
  std::vector<std::string_view> kept_parts_;

  std::vector<Reading> refusals_;
  std::vector<FieldReading> readings_;
  std::vector<FieldValue> values_;
  std::vector<Record> records_;
};

}  // namespace tidecast::layouts
