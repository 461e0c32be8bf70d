#pragma once

#include <fstream>
#include <stdexcept>
#include <string>

#include "table/key.hpp"

namespace tidecast::table {

// Equal in two processes only if their Clock is: it restarts at each boot, and a time namespace shifts it.
inline std::uint64_t clock_identity() {
  std::string boot;
  if (!std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot))
    throw std::runtime_error("cannot read /proc/sys/kernel/random/boot_id: mount /proc");
  std::string shift;
  std::getline(std::ifstream("/proc/self/timens_offsets"), shift, '\0');
  const std::string both = boot + shift;
  return XXH3_64bits(both.data(), both.size());
}

}  // namespace tidecast::table
