#pragma once

#include <mutex>
#include <optional>

#include "base/clock.hpp"

namespace tidecast::resp {

// The node's log is a queue that drops its oldest lines rather than make a thread wait. This keeps clients
// from filling it, and says what was dropped all the same. Any thread.
class Audit {
 public:
  // Whether a request that is logged may run now. A log that has stopped altogether holds none back for long,
  // since that would lock everyone out.
  bool has_room(Instant now);
  void report_dropped_lines();

 private:
  std::mutex mutex_;
  std::optional<Instant> crowded_since_;
  std::size_t reported_ = 0;
};

}  // namespace tidecast::resp
