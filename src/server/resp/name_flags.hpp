#pragma once

#include <cstdint>
#include <string_view>

namespace tidecast::resp {

// The settings that a connection's name carries, as in "desk+bytes+maxage=1000". A stock client repeats the
// name on each of its connections, which it does with no command that its caller has sent.
struct NameFlags {
  // Throws an Error for the client.
  static NameFlags of(std::string_view name);

  bool bytes = false, ages = false, explain = false;
  std::uint64_t max_age_us = 0;
};

}  // namespace tidecast::resp
