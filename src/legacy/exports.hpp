// Releases 0.4.0 to 0.7.0 wrote exports of version 2, with a digest from 0.6.0 on. Version 1 had no manifest.
#pragma once

#include <cstdint>

namespace tidecast::legacy {

constexpr std::uint64_t kExportVersion = 2;
// From this seed, a key and its value could change places unseen.
constexpr std::uint64_t kExportSeed = 0;

}  // namespace tidecast::legacy
