#include "writes/request.hpp"

#include "base/error.hpp"
#include "writes/write_encoder.hpp"

namespace tidecast::writes {

ClientId client_id(std::string_view name) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return {hash.low64, hash.high64};
}

void encode_write(std::span<const Clause> clauses, Buffer& requests) {
  const std::size_t start = requests.size();
  std::size_t most = WriteEncoder::kMostFraming * (clauses.size() + 1);
  for (const Clause& clause : clauses) most += clause.key.size() + clause.bytes.size();
  requests.resize(start + most);
  WriteEncoder encoder(&requests[start]);
  for (const Clause& clause : clauses) encoder.add(clause);
  requests.resize(start + encoder.finish().size());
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
    case GuardReason::dropped: return "dropped";
    case GuardReason::too_old: return "too_old";
    case GuardReason::zero_divisor: return "zero_divisor";
    case GuardReason::clock: return "clock";
  }
  return "unknown";
}

}  // namespace tidecast::writes
