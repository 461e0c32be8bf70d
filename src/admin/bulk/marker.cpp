#include "bulk/marker.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cinttypes>
#include <cstdio>

#include "base/cluster_id.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::array<std::string_view, 3> kBegun = {"", " restart=no", " restart=yes"};

}  // namespace

void Marker::count(const Row& row) {
  ++rows;
  digest = XXH3_64bits_withSeed(row.key.data(), row.key.size(), digest);
  // Unseeded, because a seed makes XXH3 derive a whole secret for each long input.
  digest += XXH3_64bits(row.value.data(), row.value.size());
}

std::string Marker::encode() const {
  return fmt::format("{}run={:08x} rows={} digest={:016x}{}{}{}", done ? "done " : table::kUnfinished, run,
                     rows, digest, expected ? fmt::format(" expected={}", expected) : "",
                     cluster ? " cluster=" + to_string(cluster) : "",
                     kBegun.at(static_cast<std::size_t>(begun)));
}

std::optional<Marker> Marker::decode(std::string_view text) {
  Marker marker{.done = text.starts_with("done")};
  for (const Begun each : {Begun::plainly, Begun::with_restart}) {
    if (text.ends_with(kBegun.at(static_cast<std::size_t>(each)))) marker.begun = each;
  }
  const int found = std::sscanf(
      std::string(text).c_str(),
      marker.done ? "%*s run=%8" SCNx32 " rows=%" SCNu64 " digest=%16" SCNx64 " cluster=%16" SCNx64
                  : "%*s run=%8" SCNx32 " rows=%" SCNu64 " digest=%16" SCNx64 " expected=%" SCNu64,
      &marker.run, &marker.rows, &marker.digest, marker.done ? &marker.cluster.value : &marker.expected);
  return found >= 3 && marker.encode() == text ? std::optional(marker) : std::nullopt;
}

}  // namespace tidecast::bulk
