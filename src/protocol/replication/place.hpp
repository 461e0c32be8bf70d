#pragma once

#include "base/types.hpp"

namespace tidecast::replication {

// The end of a record. Places of different logs compare as those logs do in an election.
struct Place {
  Epoch epoch;
  Position position;
  auto operator<=>(const Place&) const = default;
};

}  // namespace tidecast::replication
