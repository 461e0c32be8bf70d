// What the protocol and the connections to donors tell each other.
#pragma once

#include <string>

#include "base/error.hpp"
#include "log/point.hpp"

namespace tidecast::log {

// A node has at most one of each under way.
enum class Transfer { log, snapshot };

struct FetchEnd {
  bool is_log_gone = false;  // The donor's log does not reach back that far.
  std::string cause;
};

// What a transfer has brought and its node has not yet consumed.
struct Fetched {
  Position position;  // For the log.
  Bytes bytes;
  const FetchEnd* end = nullptr;  // Set if no more will come.
};

// The log that a voter may give: that of the primary of `epoch`, up to `end`. With epoch 0 it gives none.
struct Offer {
  Epoch epoch;
  Position end;

  // Throws unless that epoch's log is offered.
  Position end_for(Epoch asked) const {
    if (asked == Epoch{} || asked != epoch) fail("the donor does not offer the log of epoch {}", asked.value);
    return end;
  }
};

}  // namespace tidecast::log
