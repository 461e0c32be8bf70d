#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace tidecast::node {

// The least limits of this process's control group and of those above it that it can see, in bytes.
struct GroupLimits {
  std::uint64_t memory = UINT64_MAX;
  std::uint64_t swap = UINT64_MAX;
  std::uint64_t free = UINT64_MAX;  // Under the limits on memory. Cached files count as free.

  static GroupLimits of_this_process(const std::filesystem::path& root = "/");
};

// The number after that word of the file, or else its first word. Empty if that is no number, as "max" is
// not.
std::optional<std::uint64_t> number_in(const std::filesystem::path& file, std::string_view label = {});

}  // namespace tidecast::node
