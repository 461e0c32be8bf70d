#pragma once

#include "base/bytes.hpp"

namespace tidecast::log {

// CRC32C, continued from `seed`.
std::uint32_t checksum(Bytes bytes, std::uint32_t seed = 0);

}  // namespace tidecast::log
