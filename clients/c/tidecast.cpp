// Only translates: arguments in, results out, and exceptions into errors.
#include <sstream>
#include <utility>
#include <variant>

#include "batches.hpp"
#include "tidecast/fallback_reader.hpp"
#include "translation.hpp"

namespace {

using namespace tidecast;
using namespace translation;

static_assert(TIDECAST_NO_INDEX == static_cast<int>(Refusal::no_index));
static_assert(TIDECAST_MOST_QUERIES == kMostBatchQueries);
static_assert(TIDECAST_FENCED == static_cast<int>(Outcome::Status::fenced));

std::uint32_t to_offset(std::int64_t number) {
  if (!std::in_range<std::uint32_t>(number))
    throw std::invalid_argument(std::to_string(number) + " is not an offset");
  return number;
}

NamedValue to_named(const tidecast_value& value) {
  if (value.type == TIDECAST_INTEGER) return {name_of(value.name), value.number};
  if (value.type != TIDECAST_TEXT && value.type != TIDECAST_BYTES)
    throw std::invalid_argument("a value's type must be TIDECAST_INTEGER, TIDECAST_TEXT or TIDECAST_BYTES");
  return {name_of(value.name), text_of(value.data.data, value.data.size)};
}

Write& add_fields(Write& write, int verb, std::string_view key, std::span<const tidecast_value> values) {
  if (verb == TIDECAST_PUT || verb == TIDECAST_DEFAULT || verb == TIDECAST_PATCH) {
    std::vector<NamedValue> all;
    // A record that was read has the fields that it lacks as missing. The node judges whether it may.
    for (const tidecast_value& value : values)
      if (value.type != TIDECAST_MISSING || verb == TIDECAST_PATCH) all.push_back(to_named(value));
    if (verb == TIDECAST_PUT) return write.put_fields(key, all);
    return verb == TIDECAST_DEFAULT ? write.put_default_fields(key, all) : write.patch_fields(key, all);
  }
  if (values.size() != 1) throw std::invalid_argument("that verb takes one field");
  const auto [name, number, data] = to_named(values.front());
  if (verb == TIDECAST_EQUALS)
    return number ? write.equals(key, name, *number) : write.equals(key, name, data);
  if (number && verb == TIDECAST_ADD) return write.add(key, name, *number);
  if (number && verb == TIDECAST_AT_MOST) return write.at_most(key, name, *number);
  if (number && verb == TIDECAST_AT_LEAST) return write.at_least(key, name, *number);
  if (number && verb == TIDECAST_RECENT) return write.recent(key, name, std::chrono::microseconds(*number));
  throw std::invalid_argument("that verb does not take such a field");
}

int change_layout(tidecast_number* at, auto change) {
  return or_minus_one([&] {
    const SequenceNumber number = change();
    if (at) *at = to_c(number);
  });
}

ClientOptions to_options(const tidecast_client_options& options) {
  const tidecast_client_options from = whole(options);
  ClientOptions to;
  std::istringstream list(from.servers ? from.servers : "");
  for (std::string server; std::getline(list >> std::ws, server, ',');) to.servers.push_back(server);
  if (from.name) to.name = from.name;
  if (from.user) to.user = from.user;
  if (from.password) to.password = from.password;
  if (from.tls_ca) to.tls_ca = from.tls_ca;
  if (from.timeout_ms > 0) to.timeout = std::chrono::milliseconds(from.timeout_ms);
  if (from.silence_ms > 0) to.silence = std::chrono::milliseconds(from.silence_ms);
  if (from.read_timeout_ms > 0) to.read_timeout = std::chrono::milliseconds(from.read_timeout_ms);
  if (from.fallback_timeout_ms != 0)
    to.fallback_timeout = std::chrono::milliseconds(from.fallback_timeout_ms);
  to.max_age = std::chrono::microseconds(from.max_age_us);
  return to;
}

auto keep(tidecast_client* client, auto call) {
  return or_null([&] { return given(client).results.mine().keep(call()); });
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): these are C's names.
struct tidecast_reader {
  std::variant<Reader, FallbackReader> source;
  Results results{};
};

struct tidecast_write : Write {};
// NOLINTEND(readability-identifier-naming)

namespace {

// `call` takes its source and its results.
template <class Result>
Result on_reader(tidecast_reader* reader, Result failure, auto call) {
  return or_else(failure, [&] {
    return std::visit([&](auto& source) -> Result { return call(source, reader->results); },
                      given(reader).source);
  });
}

}  // namespace

const char* tidecast_error() { return last_error.data(); }

int tidecast_error_is_discarded() { return was_discarded; }
int tidecast_error_is_unavailable() { return was_unavailable; }

// NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
const char* tidecast_error_broken() { return why_broken.data(); }

size_t tidecast_reading_copy(const tidecast_reading* reading, char* to, size_t room) {
  if (or_minus_one([&] { given(reading), given(to, room); }) < 0) return 0;
  Copy copy({to, room});
  for (const std::uint64_t field :
       {reading->refusal, reading->sequence.value, reading->sequence.book, reading->cursor.place,
        reading->cursor.seal, reading->age_us, reading->count})
    copy.put(field);
  copy.put(reading->reason);
  for (const tidecast_bytes& value : std::span(reading->values, reading->count)) copy.put(value);
  copy.put(reading->record_count);
  for (const tidecast_record& record : std::span(reading->records, reading->record_count)) copy.put(record);
  copy.put(reading->next);
  return copy.size();
}

tidecast_reader* tidecast_reader_open(const char* table) {
  return or_null([&] { return new tidecast_reader{Reader::open(&given(table))}; });
}

tidecast_reader* tidecast_reader_open_with(const char* table, const tidecast_client_options* options) {
  return or_null(
      [&] { return new tidecast_reader{FallbackReader::open(&given(table), to_options(given(options)))}; });
}

const char* tidecast_reader_trouble(tidecast_reader* reader) {
  return or_null([&] {
    const auto* const source = std::get_if<FallbackReader>(&given(reader).source);
    return reader->results.keep_text(source ? source->trouble() : "it was given no servers");
  });
}

void tidecast_reader_close(tidecast_reader* reader) { delete reader; }

void tidecast_reader_set_patience(tidecast_reader* reader, int64_t microseconds) {
  on_reader(reader, -1, [&](auto& source, Results&) {
    return source.set_patience(std::chrono::microseconds(microseconds)), 0;
  });
}

void tidecast_reader_set_max_age(tidecast_reader* reader, int64_t microseconds) {
  on_reader(reader, -1, [&](auto& source, Results&) {
    return source.set_max_age(std::chrono::microseconds(microseconds)), 0;
  });
}

const tidecast_reading* tidecast_reader_read(tidecast_reader* reader, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.read(source, from_c(after), given(ranges, count));
  });
}

const tidecast_reading* tidecast_reader_read_fields(tidecast_reader* reader, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.read_fields(source, from_c(after), given(fields, count));
  });
}

const tidecast_reading* tidecast_reader_read_records(tidecast_reader* reader, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.keep(source.read_records_after(from_c(after), texts_of(keys, count)));
  });
}

int64_t tidecast_reader_read_batch(tidecast_reader* reader, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room) {
  return on_reader<int64_t>(reader, -1, [&](auto& source, Results& results) {
    return read_batch(source, results, given(queries, count), to, room);
  });
}

int64_t tidecast_reader_read_fields_batch(tidecast_reader* reader, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room) {
  return on_reader<int64_t>(reader, -1, [&](auto& source, Results& results) {
    return read_batch(source, results, given(queries, count), to, room);
  });
}

const tidecast_reading* tidecast_reader_list(tidecast_reader* reader, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.keep(source.list(text_of(prefix, size), from_c(cursor)));
  });
}

const tidecast_reading* tidecast_reader_find(tidecast_reader* reader, const tidecast_number* after,
                                             const char* pattern, const tidecast_bytes* parts, size_t count,
                                             const char* from, size_t from_size) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.keep(
        source.find(pattern ? pattern : "", texts_of(parts, count), text_of(from, from_size), from_c(after)));
  });
}

const tidecast_reading* tidecast_reader_find_records(tidecast_reader* reader, const tidecast_number* after,
                                                     const char* pattern, const tidecast_bytes* parts,
                                                     size_t count, const char* from, size_t from_size) {
  return on_reader<const tidecast_reading*>(reader, nullptr, [&](auto& source, Results& results) {
    return results.keep(source.find_records(pattern ? pattern : "", texts_of(parts, count),
                                            text_of(from, from_size), from_c(after)));
  });
}

int tidecast_reader_wait(tidecast_reader* reader, const tidecast_bytes* keys, const tidecast_bytes* values,
                         size_t count, int64_t timeout_us, const tidecast_reading** reading) {
  return on_reader(reader, -1, [&](auto& source, Results& results) {
    given(keys, count), given(values, count), given(reading);
    std::vector<std::string_view> names(count);
    std::vector<std::optional<std::string_view>> known(count);
    for (std::size_t at = 0; at < count; ++at) {
      names[at] = text_of(keys[at].data, keys[at].size);
      if (values[at].data) known[at].emplace(values[at].data, values[at].size);
    }
    const auto changed = source.wait(names, known, std::chrono::microseconds(timeout_us));
    *reading = changed ? results.keep(*changed, 0) : nullptr;
    return changed ? 1 : 0;
  });
}

tidecast_write* tidecast_write_new() {
  return or_null([] { return new tidecast_write; });
}

void tidecast_write_free(tidecast_write* write) { delete write; }

void tidecast_write_clear(tidecast_write* write) {
  or_minus_one([&] { given(write).clear(); });
}

int tidecast_write_clause(tidecast_write* write, int verb, const char* key, size_t key_size, uint32_t offset,
                          int64_t number, const char* bytes, size_t size) {
  return or_minus_one([&]() -> Write& {
    const std::string_view name = text_of(key, key_size);
    const auto value = [&] { return text_of(bytes, size); };  // Only for the verbs that take it.
    switch (verb) {
      case TIDECAST_PUT: return given(write).put(name, value());
      case TIDECAST_DEFAULT: return given(write).put_default(name, value());
      case TIDECAST_REMOVE: return given(write).remove(name);
      case TIDECAST_PATCH: return given(write).patch(name, offset, value());
      case TIDECAST_ADD: return given(write).add(name, offset, number);
      case TIDECAST_AT_MOST: return given(write).at_most(name, offset, number);
      case TIDECAST_AT_LEAST: return given(write).at_least(name, offset, number);
      case TIDECAST_EQUALS: return given(write).equals(name, offset, value());
      case TIDECAST_ABSENT: return given(write).absent(name);
      case TIDECAST_AT_MOST_KEY: return given(write).at_most_key(name, offset, value(), to_offset(number));
      case TIDECAST_AT_LEAST_KEY: return given(write).at_least_key(name, offset, value(), to_offset(number));
      case TIDECAST_PUT_INT: return given(write).put_int(name, number);
      case TIDECAST_DEFAULT_INT: return given(write).put_default_int(name, number);
      case TIDECAST_PATCH_INT: return given(write).patch_int(name, offset, number);
      case TIDECAST_EXISTS: return given(write).exists(name);
      case TIDECAST_RECENT:
        return given(write).recent(name, std::to_string(offset), std::chrono::microseconds(number));
      default: throw std::invalid_argument("there is no verb " + std::to_string(verb));
    }
  });
}

int tidecast_write_fields(tidecast_write* write, int verb, const char* key, size_t key_size,
                          const tidecast_value* values, size_t count) {
  return or_minus_one([&] { add_fields(given(write), verb, text_of(key, key_size), given(values, count)); });
}

int tidecast_write_bound(tidecast_write* write, int verb, const tidecast_field* field,
                         const tidecast_field* bound) {
  return or_minus_one([&]() -> Write& {
    const Field own = from_c(given(field)), other = from_c(given(bound));
    if (verb == TIDECAST_AT_MOST_KEY)
      return given(write).at_most_key(own.key, own.name, other.key, other.name);
    if (verb == TIDECAST_AT_LEAST_KEY)
      return given(write).at_least_key(own.key, own.name, other.key, other.name);
    throw std::invalid_argument("that verb takes no bound");
  });
}

int tidecast_write_add_key(tidecast_write* write, const tidecast_field* field, const tidecast_field* source,
                           int64_t times, const tidecast_field* over) {
  return or_minus_one([&]() -> Write& {
    const Field to = from_c(given(field)), from = from_c(given(source));
    if (!over) return given(write).add_key(to.key, to.name, from.key, from.name, times);
    const Field divisor = from_c(*over);
    return given(write).add_key(to.key, to.name, from.key, from.name, times, divisor.key, divisor.name);
  });
}

int tidecast_write_only_if(tidecast_write* write, uint32_t count) {
  return or_minus_one([&] { given(write).only_if(count); });
}

int tidecast_write_unchanged(tidecast_write* write, const char* key, size_t key_size,
                             const tidecast_number* sequence) {
  return or_minus_one([&] { given(write).unchanged(text_of(key, key_size), from_c(&given(sequence))); });
}

tidecast_client* tidecast_client_open(const tidecast_client_options* options) {
  return or_null([&] {
    return new tidecast_client{Client(to_options(given(options))), client::PerThread<Results>(false)};
  });
}

tidecast_client* tidecast_client_session(tidecast_client* client) {
  return or_null(
      [&] { return new tidecast_client{given(client).source.session(), client::PerThread<Results>(true)}; });
}

void tidecast_client_close(tidecast_client* client) { delete client; }

const tidecast_outcome* tidecast_client_write(tidecast_client* client, const tidecast_write* write) {
  return keep(client, [&] { return given(client).source.write(given(write)); });
}

int tidecast_client_submit(tidecast_client* client, const tidecast_write* write) {
  return or_minus_one([&] { given(client).source.submit(given(write)); });
}

int tidecast_client_flush(tidecast_client* client) {
  return or_minus_one([&] { given(client).source.flush(); });
}

const tidecast_outcome* tidecast_client_next(tidecast_client* client) {
  return keep(client, [&] { return given(client).source.next(); });
}

const tidecast_outcome* tidecast_client_poll(tidecast_client* client) {
  return keep(client, [&] { return given(client).source.poll(); });
}

size_t tidecast_client_pending(const tidecast_client* client) {
  return or_else<size_t>(0, [&] { return given(client).source.pending(); });
}

int64_t tidecast_client_last_request(tidecast_client* client) {
  return or_else<int64_t>(-1, [&] { return given(client).source.last_request(); });
}

const tidecast_outcome* tidecast_client_last_outcome(tidecast_client* client) {
  return keep(client, [&] { return given(client).source.last_outcome(); });
}

int tidecast_client_wait_remote(tidecast_client* client, const tidecast_number* sequence,
                                int64_t timeout_ms) {
  return or_else(-1, [&]() -> int {
    return given(client).source.wait_remote(from_c(&given(sequence)), std::chrono::milliseconds(timeout_ms));
  });
}

int tidecast_client_forget(tidecast_client* client) {
  return or_minus_one([&] { given(client).source.forget(); });
}

const tidecast_reading* tidecast_client_read(tidecast_client* client, const tidecast_number* after,
                                             const tidecast_range* ranges, size_t count) {
  return or_null([&] {
    return given(client).results.mine().read(given(client).source, from_c(after), given(ranges, count));
  });
}

const tidecast_reading* tidecast_client_read_fields(tidecast_client* client, const tidecast_number* after,
                                                    const tidecast_field* fields, size_t count) {
  return or_null([&] {
    return given(client).results.mine().read_fields(given(client).source, from_c(after),
                                                    given(fields, count));
  });
}

const tidecast_reading* tidecast_client_read_records(tidecast_client* client, const tidecast_number* after,
                                                     const tidecast_bytes* keys, size_t count) {
  return or_null([&] {
    return given(client).results.mine().keep(
        given(client).source.read_records_after(from_c(after), texts_of(keys, count)));
  });
}

int64_t tidecast_client_read_batch(tidecast_client* client, const tidecast_query* queries, size_t count,
                                   tidecast_answer* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    return read_batch(given(client).source, given(client).results.mine(), given(queries, count), to, room);
  });
}

int64_t tidecast_client_read_fields_batch(tidecast_client* client, const tidecast_field_query* queries,
                                          size_t count, tidecast_answer* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    return read_batch(given(client).source, given(client).results.mine(), given(queries, count), to, room);
  });
}

const tidecast_reading* tidecast_client_list(tidecast_client* client, const char* prefix, size_t size,
                                             const tidecast_cursor* cursor) {
  return keep(client, [&] { return given(client).source.list(text_of(prefix, size), from_c(cursor)); });
}

const tidecast_reading* tidecast_client_find(tidecast_client* client, const tidecast_number* after,
                                             const char* pattern, const tidecast_bytes* parts, size_t count,
                                             const char* from, size_t from_size) {
  return or_null([&] {
    return given(client).results.mine().keep(given(client).source.find(
        pattern ? pattern : "", texts_of(parts, count), text_of(from, from_size), from_c(after)));
  });
}

const tidecast_reading* tidecast_client_find_records(tidecast_client* client, const tidecast_number* after,
                                                     const char* pattern, const tidecast_bytes* parts,
                                                     size_t count, const char* from, size_t from_size) {
  return or_null([&] {
    return given(client).results.mine().keep(given(client).source.find_records(
        pattern ? pattern : "", texts_of(parts, count), text_of(from, from_size), from_c(after)));
  });
}

int tidecast_client_sequence(const tidecast_client* client, tidecast_number* sequence) {
  return or_minus_one([&] { given(sequence) = to_c(given(client).source.sequence()); });
}

int tidecast_client_declare(tidecast_client* client, const char* pattern, const char* fields,
                            tidecast_number* at) {
  return change_layout(at, [&] { return given(client).source.declare(&given(pattern), &given(fields)); });
}

int tidecast_client_adopt(tidecast_client* client, const char* pattern, const char* fields,
                          tidecast_number* at) {
  return change_layout(at, [&] { return given(client).source.adopt(&given(pattern), &given(fields)); });
}

int tidecast_client_drop_layout(tidecast_client* client, const char* pattern, tidecast_number* at) {
  return change_layout(at, [&] { return given(client).source.drop_layout(&given(pattern)); });
}

const char* tidecast_client_layouts(tidecast_client* client) {
  return or_null([&] {
    std::string lines;
    for (const std::string& layout : given(client).source.layouts()) lines += layout + "\n";
    return given(client).results.mine().keep_text(lines);
  });
}
