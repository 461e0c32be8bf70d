// The client names that `tidecast write` takes, each for one write. Every user that may write has its own,
// whatever its grants.
#pragma once

#include <string>

namespace tidecast {

inline constexpr std::string_view kPassingNamesStart = "tidecast-write-";
inline constexpr std::size_t kPassingTagBytes = 16;

inline std::string passing_name(std::string_view tag, std::string_view user) {
  return std::string(kPassingNamesStart).append(tag).append("-").append(user);
}

inline bool is_passing_name(std::string_view name, std::string_view user) {
  return name.starts_with(kPassingNamesStart) &&
         name == passing_name(name.substr(kPassingNamesStart.size(), kPassingTagBytes), user);
}

}  // namespace tidecast
