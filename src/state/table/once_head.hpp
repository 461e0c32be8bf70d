// The one entry of Space::system that each client name has. The writes layer lays it out, and the table
// counts it.
#pragma once

#include "table/key.hpp"

namespace tidecast::table {

constexpr std::uint8_t kOnceHead = 255;   // The last byte of its key.
constexpr std::uint8_t kOnceClaim = 254;  // The same for the name's claim, whose key differs in that alone.

inline bool is_once_head(const BareKey& key) {
  return key.space == Space::system && key.bytes.ends_with(static_cast<char>(kOnceHead));
}

}  // namespace tidecast::table
