#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "base/types.hpp"

namespace tidecast {

// 16 hex digits, or nothing for no cluster.
inline std::string to_string(ClusterId id) { return id ? fmt::format("{:016x}", id.value) : ""; }

inline std::optional<ClusterId> parse_cluster_id(std::string_view text) {
  ClusterId id;
  if (text.size() != 16 || std::from_chars(text.begin(), text.end(), id.value, 16).ptr != text.end() || !id)
    return std::nullopt;
  return id;
}

// The first half of an id, which can be chosen before the cluster is founded.
constexpr std::size_t kClusterPrefixDigits = 8;

// That half, or once the cluster has been founded, its whole id.
inline bool is_cluster_prefix(std::string_view text) {
  return (text.size() == kClusterPrefixDigits || text.size() == 2 * kClusterPrefixDigits) &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace tidecast
