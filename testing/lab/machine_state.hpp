// How a node's clock and disk misbehave. The lab writes this to a file, and the library that it
// preloads into the node reads it.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidecast::lab {

constexpr const char* kMachineVariable = "TIDECAST_LAB_MACHINE";

// The clock is changed only while the node is stopped. It never runs ahead of the machine's, which would
// mislead local readers: they keep the machine's clock.
struct MachineState {
  std::atomic<std::uint64_t> version;
  std::atomic<std::int64_t> since_ns;  // By the machine's clock.
  std::atomic<std::int64_t> lag_ns;    // At that time.
  std::atomic<double> slow;            // The share of each second that it loses from then on.
  std::atomic<std::int64_t> sync_delay_ns;
  std::atomic<std::int64_t> suspended_ns;  // It is missing from the raw clock, and shows in CLOCK_BOOTTIME.

  std::int64_t lag_at(std::int64_t machine_ns) const {
    return lag_ns + static_cast<std::int64_t>(slow * static_cast<double>(machine_ns - since_ns));
  }
};

}  // namespace tidecast::lab
