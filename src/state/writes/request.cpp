#include "writes/request.hpp"

#include "base/error.hpp"
#include "base/short_bytes.hpp"
#include "writes/body_hash.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {
namespace {

std::size_t bytes_size(const Clause& clause) {
  if (!names_client(clause.verb)) return clause.bytes.size();
  if (clause.verb == Verb::forget) return sizeof(ClientId);
  return clause.verb == Verb::claim ? sizeof(Sender) : offsetof(Sender, since);
}

// Leaves the head's hash zero, and returns the clause's end.
std::byte* put_clause(const Clause& clause, bool ends_request, std::byte* at) {
  const std::size_t size = bytes_size(clause);
  store_at(at + offsetof(ClauseHead, number), clause.number);
  store_at(at + offsetof(ClauseHead, offset), clause.offset);
  store_at<std::uint32_t>(at + offsetof(ClauseHead, bytes_size), size);
  store_at<std::uint16_t>(at + offsetof(ClauseHead, key_size), clause.key.size());
  store_at(at + offsetof(ClauseHead, verb), clause.verb);
  store_at<std::uint8_t>(at + offsetof(ClauseHead, ends_request), ends_request);
  at = copy_short(to_bytes(clause.key), at + sizeof(ClauseHead));
  if (!names_client(clause.verb)) return copy_short(to_bytes(clause.bytes), at);
  if (clause.verb == Verb::forget) return copy_short(bytes_of(client_id(clause.key)), at);
  return copy_short(bytes_of(Sender{clause.claim, clause.since}).first(size), at);
}

}  // namespace

ClientId client_id(std::string_view name) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return {hash.low64, hash.high64};
}

void encode_write(std::span<const Clause> clauses, Buffer& requests) {
  static constexpr Clause kNothing{.verb = kNoClauses};
  if (clauses.empty()) clauses = {&kNothing, 1};
  std::size_t size = 0;
  for (const Clause& clause : clauses) size += sizeof(ClauseHead) + clause.key.size() + bytes_size(clause);
  requests.resize(requests.size() + size);
  std::byte* const end = requests.data() + requests.size();
  std::byte* at = end - size;
  for (const Clause& clause : clauses) at = put_clause(clause, &clause == &clauses.back(), at);

  if (const EncodedClause first(end - size); first.verb() == Verb::once)
    store_at(end - size, BodyHash::of(Bytes(first.end(), end - first.end())));
}

void encode_user(std::string_view name, Buffer& requests) {
  require(requests.empty(), "a batch begins with its user");
  append(requests, bytes_of(ClauseHead{.key_size = static_cast<std::uint16_t>(name.size()), .verb = kUser}));
  append(requests, to_bytes(name));
}

void encode_last_once(std::string_view client, Buffer& requests) {
  const Clause question{.verb = kAskLastOnce, .key = client};
  encode_write({&question, 1}, requests);
}

std::string_view name(GuardReason reason) {
  switch (reason) {
    case GuardReason::none: return "none";
    case GuardReason::missing: return "missing";
    case GuardReason::exists: return "exists";
    case GuardReason::range: return "range";
    case GuardReason::overflow: return "overflow";
    case GuardReason::limit: return "limit";
    case GuardReason::changed: return "changed";
    case GuardReason::discarded: return "discarded";
    case GuardReason::future: return "future";
    case GuardReason::text: return "text";
    case GuardReason::differs: return "differs";
    case GuardReason::importing: return "importing";
  }
  return "unknown";
}

}  // namespace tidecast::writes
