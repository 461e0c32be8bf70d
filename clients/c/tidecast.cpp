// Only translates: arguments in, results out, and exceptions into errors.
#include <sstream>
#include <utility>

#include "translation.hpp"

namespace {

using namespace tidecast;
using namespace translation;

static_assert(TIDECAST_NO_INDEX == static_cast<int>(Refusal::no_index));
static_assert(TIDECAST_FENCED == static_cast<int>(Outcome::Status::fenced));

std::uint32_t to_offset(std::int64_t number) {
  if (!std::in_range<std::uint32_t>(number))
    throw std::invalid_argument(std::to_string(number) + " is not an offset");
  return number;
}

auto keep(tidecast_client* client, auto call) {
  return or_null([&] { return given(client).results.mine().keep(call()); });
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): these are C's names.
struct tidecast_reader {
  Reader source;
  Results results{};
};

struct tidecast_write : Write {};
// NOLINTEND(readability-identifier-naming)

const char* tidecast_error() { return last_error.data(); }

int tidecast_error_is_discarded() { return was_discarded; }
int tidecast_error_is_unavailable() { return was_unavailable; }

// NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
const char* tidecast_error_broken() { return why_broken.data(); }

size_t tidecast_reading_copy(const tidecast_reading* reading, char* to, size_t room) {
  if (or_minus_one([&] { given(reading), given(to, room); }) < 0) return 0;
  const std::span values(reading->values, reading->count);
  std::size_t size = (7 + values.size()) * sizeof(std::uint64_t) + reading->reason.size;
  for (const tidecast_bytes& value : values) size += value.size;
  if (size > room) return size;
  const auto put_number = [&](std::uint64_t number) {
    to = std::copy_n(reinterpret_cast<const char*>(&number), sizeof number, to);
  };
  const auto put_bytes = [&](const tidecast_bytes& bytes) {
    put_number(bytes.data ? bytes.size : UINT64_MAX);
    to = std::copy_n(bytes.data, bytes.size, to);
  };
  for (const std::uint64_t field : {reading->refusal, reading->sequence, reading->cursor, reading->count})
    put_number(field);
  put_bytes(reading->reason);
  std::ranges::for_each(values, put_bytes);
  put_number(reading->book);
  put_number(reading->seal);
  return size;
}

int tidecast_int64_at(const char* value, size_t size, size_t offset, int64_t* number) {
  return or_minus_one([&] { given(number) = int64_at(text_of(value, size), offset); });
}

tidecast_reader* tidecast_reader_open(const char* table) {
  return or_null([&] { return new tidecast_reader{Reader::open(&given(table))}; });
}

void tidecast_reader_close(tidecast_reader* reader) { delete reader; }

void tidecast_reader_set_patience(tidecast_reader* reader, int64_t microseconds) {
  or_minus_one([&] { given(reader).source.set_patience(std::chrono::microseconds(microseconds)); });
}

const tidecast_reading* tidecast_reader_read(tidecast_reader* reader, uint64_t after,
                                             const tidecast_range* ranges, size_t count) {
  return tidecast_reader_read2(reader, after, 0, ranges, count);
}

const tidecast_reading* tidecast_reader_read2(tidecast_reader* reader, uint64_t after, uint64_t book,
                                              const tidecast_range* ranges, size_t count) {
  return or_null(
      [&] { return given(reader).results.read(given(reader).source, {after, book}, given(ranges, count)); });
}

const tidecast_reading* tidecast_reader_list2(tidecast_reader* reader, const char* prefix, size_t size,
                                              uint64_t cursor, uint64_t seal) {
  return or_null([&] {
    return given(reader).results.keep(given(reader).source.list(text_of(prefix, size), {cursor, seal}));
  });
}

const tidecast_reading* tidecast_reader_find(tidecast_reader* reader, uint64_t after, const char* pattern,
                                             const tidecast_bytes* parts, size_t count, const char* from,
                                             size_t from_size) {
  return tidecast_reader_find2(reader, after, 0, pattern, parts, count, from, from_size);
}

const tidecast_reading* tidecast_reader_find2(tidecast_reader* reader, uint64_t after, uint64_t book,
                                              const char* pattern, const tidecast_bytes* parts, size_t count,
                                              const char* from, size_t from_size) {
  return or_null([&] {
    return given(reader).results.find(given(reader).source, {after, book}, pattern, given(parts, count),
                                      text_of(from, from_size));
  });
}

int tidecast_reader_wait(tidecast_reader* reader, const tidecast_bytes* keys, const tidecast_bytes* values,
                         size_t count, int64_t timeout_us, const tidecast_reading** reading) {
  return or_else(-1, [&] {
    given(keys, count), given(values, count), given(reading);
    std::vector<std::string_view> names(count);
    std::vector<std::optional<std::string_view>> known(count);
    for (std::size_t at = 0; at < count; ++at) {
      names[at] = text_of(keys[at].data, keys[at].size);
      if (values[at].data) known[at].emplace(values[at].data, values[at].size);
    }
    const auto changed = given(reader).source.wait(names, known, std::chrono::microseconds(timeout_us));
    *reading = changed ? given(reader).results.keep(*changed, 0) : nullptr;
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
      case TIDECAST_UNCHANGED: return given(write).unchanged(name, number);
      case TIDECAST_ABSENT: return given(write).absent(name);
      case TIDECAST_AT_MOST_KEY: return given(write).at_most_key(name, offset, value(), to_offset(number));
      case TIDECAST_AT_LEAST_KEY: return given(write).at_least_key(name, offset, value(), to_offset(number));
      case TIDECAST_PUT_INT: return given(write).put_int(name, number);
      case TIDECAST_DEFAULT_INT: return given(write).put_default_int(name, number);
      case TIDECAST_PATCH_INT: return given(write).patch_int(name, offset, number);
      default: throw std::invalid_argument("there is no verb " + std::to_string(verb));
    }
  });
}

int tidecast_write_unchanged2(tidecast_write* write, const char* key, size_t key_size, uint64_t sequence,
                              uint64_t book) {
  return or_minus_one([&] { given(write).unchanged(text_of(key, key_size), {sequence, book}); });
}

tidecast_client* tidecast_client_open(const char* servers, const char* name, const char* user,
                                      const char* password, const char* tls_ca, int64_t timeout_ms,
                                      int64_t silence_ms) {
  return tidecast_client_open2(servers, name, user, password, tls_ca, timeout_ms, silence_ms, 0);
}

tidecast_client* tidecast_client_open2(const char* servers, const char* name, const char* user,
                                       const char* password, const char* tls_ca, int64_t timeout_ms,
                                       int64_t silence_ms, int64_t read_timeout_ms) {
  return or_null([&] {
    ClientOptions options;
    std::istringstream list(servers ? servers : "");
    for (std::string server; std::getline(list >> std::ws, server, ',');) options.servers.push_back(server);
    if (name) options.name = name;
    if (user) options.user = user;
    if (password) options.password = password;
    if (tls_ca) options.tls_ca = tls_ca;
    if (timeout_ms > 0) options.timeout = std::chrono::milliseconds(timeout_ms);
    if (silence_ms > 0) options.silence = std::chrono::milliseconds(silence_ms);
    if (read_timeout_ms > 0) options.read_timeout = std::chrono::milliseconds(read_timeout_ms);
    return new tidecast_client{Client(options), client::PerThread<Results>(false)};
  });
}

tidecast_client* tidecast_client_session(tidecast_client* client) {
  return or_null(
      [&] { return new tidecast_client{given(client).source.session(), client::PerThread<Results>(true)}; });
}

int64_t tidecast_client_share_nodes(tidecast_client* client, const char* theirs, char* to, size_t room) {
  return or_else<int64_t>(-1, [&] {
    const std::string ours = given(client).source.share_nodes(theirs ? theirs : "");
    if (ours.size() <= room) ours.copy(&given(to), room);
    return static_cast<int64_t>(ours.size());
  });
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

int tidecast_client_wait_remote(tidecast_client* client, uint64_t sequence, int64_t timeout_ms) {
  return tidecast_client_wait_remote2(client, sequence, 0, timeout_ms);
}

int tidecast_client_wait_remote2(tidecast_client* client, uint64_t sequence, uint64_t book,
                                 int64_t timeout_ms) {
  return or_else(-1, [&]() -> int {
    return given(client).source.wait_remote({sequence, book}, std::chrono::milliseconds(timeout_ms));
  });
}

int tidecast_client_forget(tidecast_client* client) {
  return or_minus_one([&] { given(client).source.forget(); });
}

const tidecast_reading* tidecast_client_read(tidecast_client* client, uint64_t after,
                                             const tidecast_range* ranges, size_t count) {
  return tidecast_client_read2(client, after, 0, ranges, count);
}

const tidecast_reading* tidecast_client_read2(tidecast_client* client, uint64_t after, uint64_t book,
                                              const tidecast_range* ranges, size_t count) {
  return or_null([&] {
    return given(client).results.mine().read(given(client).source, {after, book}, given(ranges, count));
  });
}

const tidecast_reading* tidecast_client_list2(tidecast_client* client, const char* prefix, size_t size,
                                              uint64_t cursor, uint64_t seal) {
  return keep(client, [&] { return given(client).source.list(text_of(prefix, size), {cursor, seal}); });
}

const tidecast_reading* tidecast_client_find(tidecast_client* client, uint64_t after, const char* pattern,
                                             const tidecast_bytes* parts, size_t count, const char* from,
                                             size_t from_size) {
  return tidecast_client_find2(client, after, 0, pattern, parts, count, from, from_size);
}

const tidecast_reading* tidecast_client_find2(tidecast_client* client, uint64_t after, uint64_t book,
                                              const char* pattern, const tidecast_bytes* parts, size_t count,
                                              const char* from, size_t from_size) {
  return or_null([&] {
    return given(client).results.mine().find(given(client).source, {after, book}, pattern,
                                             given(parts, count), text_of(from, from_size));
  });
}

uint64_t tidecast_client_sequence(const tidecast_client* client) {
  return or_else<uint64_t>(0, [&] { return given(client).source.sequence(); });
}

uint64_t tidecast_client_book(const tidecast_client* client) {
  return or_else<uint64_t>(0, [&] { return given(client).source.sequence().book; });
}
