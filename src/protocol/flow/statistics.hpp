#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/clock.hpp"

namespace tidecast::flow {

// What a write can wait for before it is decided.
enum class Wait : std::uint8_t {
  none,
  opening,   // The epoch to open.
  handover,  // Another node to take over.
  standbys,  // Two of them to confirm what has been sent.
  disks,     // Three logs to sync it.
  table,     // The primary's own, to apply it.
  replicas,  // The pace.
};
constexpr std::array<std::string_view, 7> kWaitNames{"none",  "opening", "handover", "standbys",
                                                     "disks", "table",   "replicas"};
constexpr std::string_view name(Wait wait) { return kWaitNames[static_cast<std::size_t>(wait)]; }

struct Statistics {
  // Over all of a node's epochs.
  std::array<Duration, kWaitNames.size()> waited{};
  std::uint64_t reports = 0;
  // Now. All zero, unless the node is primary.
  Wait waiting = Wait::none;
  std::uint64_t pace = 0;  // In bytes of log a second, if there is one.
  Duration gap{};
  bool makes_room = false;  // Writers are held back so that a node can catch up.
};

}  // namespace tidecast::flow
