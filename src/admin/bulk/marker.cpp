#include "bulk/marker.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <cinttypes>
#include <cstdio>

#include "base/cluster_id.hpp"

namespace tidecast::bulk {
namespace {

constexpr std::array<std::string_view, 3> kBegun = {"", " restart=no", " restart=yes"};
constexpr std::string_view kEarlier = " earlier=";

std::string prefix_word(const std::string& prefix) {
  return prefix.empty() ? "" : std::string(table::kPrefixWord) + absl::BytesToHexString(prefix);
}

}  // namespace

void Tally::count(const Row& row) {
  ++rows;
  digest = XXH3_64bits_withSeed(row.key.data(), row.key.size(), digest);
  // Unseeded, because a seed makes XXH3 derive a whole secret for each long input.
  digest += XXH3_64bits(row.value.data(), row.value.size());
}

std::vector<Tally> Marker::finished() const {
  std::vector<Tally> all = earlier;
  if (!done || loaded.rows == 0) return all;
  std::erase(all, loaded);
  all.insert(all.begin(), loaded);
  return all;
}

std::string Marker::encode() const {
  std::string text = fmt::format(
      "{}run={:08x}{} rows={} digest={:016x}{}{}{}", done ? "done " : table::kUnfinished, run,
      prefix_word(prefix), loaded.rows, loaded.digest, expected ? fmt::format(" expected={}", expected) : "",
      cluster ? " cluster=" + to_string(cluster) : "", kBegun.at(static_cast<std::size_t>(begun)));
  for (const Tally& each : earlier)
    text += fmt::format("{}{}:{:016x}", &each == earlier.data() ? kEarlier : ",", each.rows, each.digest);
  return text;
}

std::optional<Marker> Marker::decode(std::string_view text) {
  Marker marker{.done = text.starts_with("done"), .prefix = table::unloaded_prefix(text).value_or("")};
  std::string rest(text.substr(0, text.find(kEarlier)));
  if (rest.size() < text.size()) {
    for (const auto word : absl::StrSplit(std::string(text.substr(rest.size() + kEarlier.size())), ',')) {
      Tally& each = marker.earlier.emplace_back();
      if (std::sscanf(std::string(word).c_str(), "%" SCNu64 ":%" SCNx64, &each.rows, &each.digest) != 2)
        return std::nullopt;
    }
  }
  if (!marker.prefix.empty()) rest.erase(table::kPrefixWordOffset, prefix_word(marker.prefix).size());
  for (const Begun each : {Begun::plainly, Begun::with_restart}) {
    if (rest.ends_with(kBegun.at(static_cast<std::size_t>(each)))) marker.begun = each;
  }
  const int found = std::sscanf(
      rest.c_str(),
      marker.done ? "%*s run=%8" SCNx32 " rows=%" SCNu64 " digest=%16" SCNx64 " cluster=%16" SCNx64
                  : "%*s run=%8" SCNx32 " rows=%" SCNu64 " digest=%16" SCNx64 " expected=%" SCNu64,
      &marker.run, &marker.loaded.rows, &marker.loaded.digest,
      marker.done ? &marker.cluster.value : &marker.expected);
  return found >= 3 && marker.encode() == text ? std::optional(marker) : std::nullopt;
}

}  // namespace tidecast::bulk
