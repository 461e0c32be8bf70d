#pragma once

#include <array>
#include <bitset>
#include <cstdint>

namespace tidecast::health {

// The ways in which a standby may be better than its primary.
enum Symptom : std::uint8_t { kAccess, kLink, kCommits, kDisk, kClock, kSymptoms };
using Symptoms = std::bitset<kSymptoms>;

// The wait between handovers for each, in beacons.
using Waits = std::array<std::uint16_t, kSymptoms>;

}  // namespace tidecast::health
