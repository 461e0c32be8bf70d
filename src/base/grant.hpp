// A grant in a passwords file is one key or name, or a prefix that is followed by `*`.
#pragma once

#include <algorithm>
#include <span>
#include <string>

namespace tidecast {

inline bool grants_all_under(std::span<const std::string> grants, std::string_view prefix) {
  return std::ranges::any_of(grants, [&](std::string_view grant) {
    return grant.ends_with('*') && prefix.starts_with(grant.substr(0, grant.size() - 1));
  });
}

inline bool grants_one(std::span<const std::string> grants, std::string_view key) {
  return grants_all_under(grants, key) || std::ranges::count(grants, key) > 0;
}

}  // namespace tidecast
