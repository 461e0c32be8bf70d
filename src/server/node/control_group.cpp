#include "node/control_group.hpp"

#include <array>
#include <fstream>

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

// The names in one version of control groups.
struct Version {
  const char *mount, *limit, *usage;
  std::array<const char*, 2> cached;
};
constexpr Version kFirst{"sys/fs/cgroup/memory",
                         "memory.limit_in_bytes",
                         "memory.usage_in_bytes",
                         {"total_active_file", "total_inactive_file"}};
constexpr Version kSecond{"sys/fs/cgroup", "memory.max", "memory.current", {"active_file", "inactive_file"}};

void lower_to(const fs::path& group, const Version& version, GroupLimits& limits) {
  limits.swap = std::min(limits.swap, number_in(group / "memory.swap.max").value_or(UINT64_MAX));
  std::optional<std::uint64_t> limit = number_in(group / version.limit);
  // A group above this is throttled until it gives memory back, which a sealed table cannot.
  if (const auto high = number_in(group / "memory.high")) limit = std::min(*high, limit.value_or(*high));
  if (!limit) return;
  std::uint64_t used = number_in(group / version.usage).value_or(0);
  for (const char* label : version.cached)
    used -= std::min(used, number_in(group / "memory.stat", label).value_or(0));
  limits.memory = std::min(limits.memory, *limit);
  limits.free = std::min(limits.free, *limit - std::min(*limit, used));
}

}  // namespace

std::optional<std::uint64_t> number_in(const fs::path& file, std::string_view label) {
  std::ifstream words(file);
  for (std::string word; !label.empty() && words >> word && word != label;) continue;
  std::uint64_t number = 0;
  return words >> number ? std::optional(number) : std::nullopt;
}

GroupLimits GroupLimits::of_this_process(const fs::path& root) {
  GroupLimits limits;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, controllers, group; std::getline(groups, number, ':') &&
                                               std::getline(groups, controllers, ':') &&
                                               std::getline(groups, group);) {
    if (!controllers.empty() && controllers != "memory") continue;
    const Version& version = controllers.empty() ? kSecond : kFirst;
    // A container may have its own group mounted as the root, and none of the folders that lead to it.
    fs::path folder = root / version.mount;
    lower_to(folder, version, limits);
    for (const fs::path& name : fs::path(group).relative_path()) lower_to(folder /= name, version, limits);
  }
  return limits;
}

}  // namespace tidecast::node
