#include "writes/request.hpp"

#include "table/key.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {
namespace {

// Leaves the head's hash zero.
void append_clause(const Clause& clause, bool ends_request, Buffer& requests) {
  const bool names_client = clause.verb >= Verb::forget;
  const Sender sender = names_client ? Sender{client_id(clause.key), clause.claim} : Sender{};
  const Bytes bytes = !names_client                 ? to_bytes(clause.bytes)
                      : clause.verb == Verb::forget ? bytes_of(sender.client)
                                                    : bytes_of(sender);
  const ClauseHead head{.hash = 0,
                        .number = clause.number,
                        .offset = clause.offset,
                        .bytes_size = static_cast<std::uint32_t>(bytes.size()),
                        .key_size = static_cast<std::uint16_t>(clause.key.size()),
                        .verb = clause.verb,
                        .ends_request = ends_request};
  append(requests, bytes_of(head));
  append(requests, to_bytes(clause.key));
  append(requests, bytes);
}

// The body's hash is kept in logs and tables. It is taken before the keys' hashes are filled in, so that the
// table may change how it hashes.
void fill_hashes(MutableBytes request) {
  std::byte* const end = request.data() + request.size();
  for (std::byte* at = request.data(); at != end;) {
    const EncodedClause clause(at);
    if (clause.verb() == Verb::once) {
      store_at<std::uint64_t>(at, XXH3_64bits(clause.end(), end - clause.end()) >> (64 - kBodyHashBits));
    } else {
      store_at(at, table::Key(table::Space::user, clause.key()).hash);
    }
    at += clause.end() - at;
  }
}

}  // namespace

ClientId client_id(std::string_view name) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return {hash.low64, hash.high64};
}

void encode_write(std::span<const Clause> clauses, Buffer& requests) {
  const std::size_t start = requests.size();
  if (clauses.empty()) append_clause({.verb = kNoClauses}, true, requests);
  for (const Clause& clause : clauses) append_clause(clause, &clause == &clauses.back(), requests);
  fill_hashes(std::span(requests).subspan(start));
}

void encode_last_once(std::string_view client, Buffer& requests) {
  append_clause({.verb = kAskLastOnce, .key = client}, true, requests);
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
  }
  return "unknown";
}

}  // namespace tidecast::writes
