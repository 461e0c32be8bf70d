#pragma once

#include <cstdint>

namespace tidecast::flow {

// From the primary, in every frame of its log.
struct Advice {
  std::uint32_t gap_ns = 0;  // Between frames that are not full. A replica that needs no more stays silent.
  std::uint16_t plain_replicas = 0;
  std::uint16_t many_are_behind = 0;  // One broadcast serves them better than a transfer for each.
};

// From a replica or a standby, in a round in which it has something to say.
struct Report {
  std::uint64_t capacity = 0;  // The bytes of log a second that it can take. Zero if it has plenty to spare.
  std::uint32_t gap_ns = 0;    // The gap that it needs.
  std::uint32_t wait_us = 0;   // From when the newest frame was due until it will be applied.
  std::uint32_t is_far_behind = 0;  // It misses more than repairs usually bring.
  std::uint32_t wants_room = 0;     // It is catching up, and does not gain at the present pace.
};

}  // namespace tidecast::flow
