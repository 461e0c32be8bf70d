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
constexpr std::array<std::string_view, 3> kKinds = {"", ":stopped", ":first"};
constexpr std::string_view kInput = " input=", kEarlier = " earlier=", kUsedRestart = ":restart";

std::string word_of(const Tally& tally) { return fmt::format("{}:{:016x}", tally.rows, tally.digest); }

Tally tally_in(const std::string& word) {
  Tally tally;
  return std::sscanf(word.c_str(), "%" SCNu64 ":%" SCNx64, &tally.rows, &tally.digest) == 2 ? tally : Tally{};
}

// Returns what followed `name`.
std::string cut_from(std::string& text, std::string_view name) {
  const std::size_t at = text.find(name);
  if (at == std::string::npos) return "";
  std::string value = text.substr(at + name.size());
  text.resize(at);
  return value;
}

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

std::vector<EarlierInput> Marker::inputs() const {
  using enum EarlierInput::Kind;
  std::vector<EarlierInput> all = earlier;
  if (loaded.rows == 0) return all;
  const EarlierInput own{.tally = input.rows > 0 ? input : loaded,
                         .kind = done ? finished : (input.rows > 0 ? stopped : first_rows),
                         .has_used_restart = begun == Begun::with_restart && (!done || cluster)};
  all.insert(all.begin(), own);
  return all;
}

std::string Marker::encode() const {
  std::string text = fmt::format(
      "{}run={:08x}{} rows={} digest={:016x}{}{}{}", done ? "done " : table::kUnfinished, run,
      prefix_word(prefix), loaded.rows, loaded.digest, expected ? fmt::format(" expected={}", expected) : "",
      cluster ? " cluster=" + to_string(cluster) : "", kBegun.at(static_cast<std::size_t>(begun)));
  if (input.rows > 0) text.append(kInput).append(word_of(input));
  for (const EarlierInput& each : earlier) {
    text += fmt::format("{}{}{}{}", &each == earlier.data() ? kEarlier : ",", word_of(each.tally),
                        kKinds.at(static_cast<std::size_t>(each.kind)),
                        each.has_used_restart ? kUsedRestart : "");
  }
  return text;
}

std::optional<Marker> Marker::decode(std::string_view text) {
  Marker marker{.done = text.starts_with("done"), .prefix = table::unloaded_prefix(text).value_or("")};
  std::string rest(text);
  for (const auto each : absl::StrSplit(cut_from(rest, kEarlier), ',', absl::SkipEmpty())) {
    const std::string word(each);
    EarlierInput& input = marker.earlier.emplace_back(tally_in(word));
    for (const auto kind : {EarlierInput::Kind::stopped, EarlierInput::Kind::first_rows}) {
      if (word.find(kKinds.at(static_cast<std::size_t>(kind))) != std::string::npos) input.kind = kind;
    }
    input.has_used_restart = word.ends_with(kUsedRestart);
  }
  marker.input = tally_in(cut_from(rest, kInput));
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
