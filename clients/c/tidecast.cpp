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
  const std::span values(reading->values, reading->count);
  std::size_t size = (5 + values.size()) * sizeof(std::uint64_t) + reading->reason.size;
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
  return size;
}

int tidecast_int64_at(const char* value, size_t size, size_t offset, int64_t* number) {
  return or_minus_one([&] { *number = int64_at({value, size}, offset); });
}

tidecast_reader* tidecast_reader_open(const char* table) {
  return or_null([&] { return new tidecast_reader{Reader::open(table)}; });
}

void tidecast_reader_close(tidecast_reader* reader) { delete reader; }

void tidecast_reader_set_patience(tidecast_reader* reader, int64_t microseconds) {
  reader->source.set_patience(std::chrono::microseconds(microseconds));
}

const tidecast_reading* tidecast_reader_read(tidecast_reader* reader, uint64_t after,
                                             const tidecast_range* ranges, size_t count) {
  return or_null([&] { return reader->results.read(reader->source, after, {ranges, count}); });
}

const tidecast_reading* tidecast_reader_list(tidecast_reader* reader, const char* prefix, size_t size,
                                             uint64_t cursor) {
  return or_null([&] { return reader->results.keep(reader->source.list({prefix, size}, cursor)); });
}

const tidecast_reading* tidecast_reader_find(tidecast_reader* reader, uint64_t after, const char* pattern,
                                             const tidecast_bytes* parts, size_t count, const char* from,
                                             size_t from_size) {
  return or_null([&] {
    return reader->results.find(reader->source, after, pattern, {parts, count}, {from, from_size});
  });
}

int tidecast_reader_wait(tidecast_reader* reader, const tidecast_bytes* keys, const tidecast_bytes* values,
                         size_t count, int64_t timeout_us, const tidecast_reading** reading) {
  return or_else(-1, [&] {
    std::vector<std::string_view> names(count);
    std::vector<std::optional<std::string_view>> known(count);
    for (std::size_t at = 0; at < count; ++at) {
      names[at] = {keys[at].data, keys[at].size};
      if (values[at].data) known[at].emplace(values[at].data, values[at].size);
    }
    const auto changed = reader->source.wait(names, known, std::chrono::microseconds(timeout_us));
    *reading = changed ? reader->results.keep(*changed, 0) : nullptr;
    return changed ? 1 : 0;
  });
}

tidecast_write* tidecast_write_new() {
  return or_null([] { return new tidecast_write; });
}

void tidecast_write_free(tidecast_write* write) { delete write; }

void tidecast_write_clear(tidecast_write* write) { write->clear(); }

int tidecast_write_clause(tidecast_write* write, int verb, const char* key, size_t key_size, uint32_t offset,
                          int64_t number, const char* bytes, size_t size) {
  return or_minus_one([&]() -> Write& {
    const std::string_view name(key, key_size), value(bytes, size);
    switch (verb) {
      case TIDECAST_PUT: return write->put(name, value);
      case TIDECAST_DEFAULT: return write->put_default(name, value);
      case TIDECAST_REMOVE: return write->remove(name);
      case TIDECAST_PATCH: return write->patch(name, offset, value);
      case TIDECAST_ADD: return write->add(name, offset, number);
      case TIDECAST_AT_MOST: return write->at_most(name, offset, number);
      case TIDECAST_AT_LEAST: return write->at_least(name, offset, number);
      case TIDECAST_EQUALS: return write->equals(name, offset, value);
      case TIDECAST_UNCHANGED: return write->unchanged(name, number);
      case TIDECAST_ABSENT: return write->absent(name);
      case TIDECAST_AT_MOST_KEY: return write->at_most_key(name, offset, value, to_offset(number));
      case TIDECAST_AT_LEAST_KEY: return write->at_least_key(name, offset, value, to_offset(number));
      case TIDECAST_PUT_INT: return write->put_int(name, number);
      case TIDECAST_DEFAULT_INT: return write->put_default_int(name, number);
      case TIDECAST_PATCH_INT: return write->patch_int(name, offset, number);
      default: throw std::invalid_argument("there is no verb " + std::to_string(verb));
    }
  });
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
      [&] { return new tidecast_client{client->source.session(), client::PerThread<Results>(true)}; });
}

const char* tidecast_client_share_nodes(tidecast_client* client, const char* theirs) {
  return or_null([&]() -> const char* {
    const std::string ours = client->source.share_nodes(theirs ? theirs : "");
    const std::span<char> kept = client->results.mine().reading.make<char>(ours.size() + 1);
    std::copy_n(ours.c_str(), kept.size(), kept.data());
    return kept.data();
  });
}

void tidecast_client_close(tidecast_client* client) { delete client; }

const tidecast_outcome* tidecast_client_write(tidecast_client* client, const tidecast_write* write) {
  return client->keep([&] { return client->source.write(*write); });
}

int tidecast_client_submit(tidecast_client* client, const tidecast_write* write) {
  return or_minus_one([&] { client->source.submit(*write); });
}

int tidecast_client_flush(tidecast_client* client) {
  return or_minus_one([&] { client->source.flush(); });
}

const tidecast_outcome* tidecast_client_next(tidecast_client* client) {
  return client->keep([&] { return client->source.next(); });
}

const tidecast_outcome* tidecast_client_poll(tidecast_client* client) {
  return client->keep([&] { return client->source.poll(); });
}

size_t tidecast_client_pending(const tidecast_client* client) { return client->source.pending(); }

int64_t tidecast_client_last_request(tidecast_client* client) {
  return or_else<int64_t>(-1, [&] { return client->source.last_request(); });
}

const tidecast_outcome* tidecast_client_last_outcome(tidecast_client* client) {
  return client->keep([&] { return client->source.last_outcome(); });
}

int tidecast_client_wait_remote(tidecast_client* client, uint64_t sequence, int64_t timeout_ms) {
  return or_else(-1, [&]() -> int {
    return client->source.wait_remote(sequence, std::chrono::milliseconds(timeout_ms));
  });
}

int tidecast_client_forget(tidecast_client* client) {
  return or_minus_one([&] { client->source.forget(); });
}

const tidecast_reading* tidecast_client_read(tidecast_client* client, uint64_t after,
                                             const tidecast_range* ranges, size_t count) {
  return or_null([&] { return client->results.mine().read(client->source, after, {ranges, count}); });
}

const tidecast_reading* tidecast_client_list(tidecast_client* client, const char* prefix, size_t size,
                                             uint64_t cursor) {
  return client->keep([&] { return client->source.list({prefix, size}, cursor); });
}

const tidecast_reading* tidecast_client_find(tidecast_client* client, uint64_t after, const char* pattern,
                                             const tidecast_bytes* parts, size_t count, const char* from,
                                             size_t from_size) {
  return or_null([&] {
    return client->results.mine().find(client->source, after, pattern, {parts, count}, {from, from_size});
  });
}

uint64_t tidecast_client_sequence(const tidecast_client* client) { return client->source.sequence(); }
