#pragma once

#include <tuple>

#include "log/point.hpp"

namespace tidecast::election {

// Flags are 0 or 1.

enum class Call : std::uint64_t {
  none,
  last,     // All five voters would elect it, so any node that knows better must object now.
  refused,  // They still would, though it has had an objection. So they have all lost that record.
};

struct VoteRequest {
  Epoch epoch;  // The one stood for.
  Epoch last_epoch;
  Position end;
  std::uint32_t round = 0;
  std::uint32_t trial = 0;  // A pre-vote, which changes nobody's epoch.
  Call call = Call::none;

  // Whether the candidate's log is at least as complete as this one.
  bool covers(const log::Point& log) const {
    return std::tie(last_epoch, end) >= std::tie(log.epoch, log.position);
  }
};

struct Vote {
  Epoch epoch;  // The voter's own.
  Incarnation candidate;
  std::uint32_t round = 0;
  std::uint8_t granted = 0;
  std::uint8_t joined = 0;
  std::uint8_t founded = 0;
  std::uint8_t excused = 0;  // A bit for each voter that an operator has told it to elect without.
  std::int64_t unix_ns = 0;  // The voter's date, if it grants.
  Tenures newest{};
  std::uint32_t padding = 0;
};

// The tail of a Vote by which any node refuses a last call: the candidate's log lacks the acknowledged record
// that ends here.
struct Objection {
  Epoch epoch;
  Position end;
  auto operator<=>(const Objection&) const = default;
};

}  // namespace tidecast::election
