#include "bench/named_reads.hpp"

#include <tidecast/fallback_reader.hpp>

namespace tidecast::bench {
namespace {

std::size_t fields_in(const Range& range) { return range.size > sizeof(std::int64_t) ? 2 : 1; }

std::optional<std::string_view> join(std::span<const FieldValue> fields, std::span<char> room) {
  if (!fields.front()) return std::nullopt;
  std::size_t size = 0;
  for (const FieldValue& field : fields) {
    const bool is_integer = field.type == FieldValue::Type::integer;
    size += (is_integer ? to_text(bytes_of(field.number)) : field.data).copy(&room[size], room.size() - size);
  }
  return std::string_view(room.data(), size);
}

}  // namespace

template <class Source>
std::span<const Reading> NamedReads::read_batch(Source& reader, std::span<const Query> queries,
                                                std::span<const KeyNumber> keys) {
  fields_.resize(2 * keys.size());
  bytes_.resize(keys.size());
  values_.resize(keys.size());
  queries_.clear();
  for (std::size_t key = 0, field = 0; const Query& query : queries) {
    const std::size_t first = field;
    for (const Range& range : query.ranges) {
      const KeyNumber number = keys[key++];
      const RecordLayout& layout = plan_.day() ? trading_layout(number) : simple_layout(number);
      fields_[field++] = {range.key, layout.stamp_name(0)};
      if (fields_in(range) > 1)
        fields_[field++] = {range.key, layout.stamps > 1 ? layout.stamp_name(1) : "mark"};
    }
    queries_.push_back({std::span(fields_).subspan(first, field - first)});
  }

  readings_.clear();
  for (std::size_t key = 0; const FieldReading& reading : reader.read_fields_batch(queries_)) {
    const std::span<const Range> ranges = queries[readings_.size()].ranges;
    readings_.push_back(static_cast<const Reading&>(reading));
    if (reading) {
      readings_.back().values = std::span(values_).subspan(key, ranges.size());
      std::span<const FieldValue> rest = reading.fields;
      for (std::size_t at = key; const Range& range : ranges) {
        values_[at] = join(rest.first(fields_in(range)), std::span(bytes_[at]).first(range.size));
        rest = rest.subspan(fields_in(range));
        ++at;
      }
    }
    key += ranges.size();
  }
  return readings_;
}
template std::span<const Reading> NamedReads::read_batch(Reader&, std::span<const Query>,
                                                         std::span<const KeyNumber>);
template std::span<const Reading> NamedReads::read_batch(FallbackReader&, std::span<const Query>,
                                                         std::span<const KeyNumber>);

}  // namespace tidecast::bench
