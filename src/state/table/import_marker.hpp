// While an import is unfinished, a missing key may only be one that it has not reached. So no read, listing
// or write takes a key for absent then. The import's marker is an ordinary entry, so it is exact at every
// number, on every node and in every snapshot. Only those who miss a key look at it.
#pragma once

#include <functional>

#include "table/view.hpp"

namespace tidecast::table {

// In Space::user. Every write of an import sets it.
constexpr std::string_view kImportKey = "tidecast:import";
// How its value starts until the last of those writes.
constexpr std::string_view kUnfinished = "loading ";

inline bool is_unfinished_import(const std::optional<Entry>& marker) {
  return marker && to_text(marker->value).starts_with(kUnfinished);
}

// An import that loads only the keys under a prefix has this word here, after its run. That prefix follows in
// hexadecimal, and then a space. Whoever looks no further than kUnfinished must distrust every missing key.
constexpr std::string_view kPrefixWord = " prefix=";
constexpr std::size_t kPrefixWordOffset = 20, kMostImportPrefixBytes = 64;
// Of the keys that the import with this marker may yet load. Nothing if it is not unfinished.
std::optional<std::string> unloaded_prefix(std::string_view marker);

enum class Import : std::uint8_t {
  none,  // Or done, or of other keys.
  unfinished,
  changed,  // A later write has reached the marker.
  damaged
};

// For a reader, while the writer runs. `unfinished` may be the state at a later number: an import changes its
// marker so often that a reader could wait long for the exact one, only to refuse.
// `is_concerned` says whether an import of the keys under some prefix matters. Without it, each does.
Import import_at(const View& view, std::uint64_t sequence,
                 const std::function<bool(std::string_view prefix)>& is_concerned = nullptr);

}  // namespace tidecast::table
