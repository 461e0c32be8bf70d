#include "node/control_group.hpp"

#include <filesystem>
#include <fstream>

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

// A container may have its own group mounted as the root, and none of the folders that lead to it.
std::uint64_t least_on_the_way(fs::path folder, const fs::path& group, const char* file) {
  std::uint64_t least = UINT64_MAX;
  const auto read = [&] {
    if (std::uint64_t limit = 0; std::ifstream(folder / file) >> limit) least = std::min(least, limit);
  };
  read();
  for (const fs::path& name : group.relative_path()) {
    folder /= name;
    read();
  }
  return least;
}

}  // namespace

GroupLimits GroupLimits::of_this_process() {
  GroupLimits limits;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string number, controllers, group; std::getline(groups, number, ':') &&
                                               std::getline(groups, controllers, ':') &&
                                               std::getline(groups, group);) {
    if (controllers.empty()) {
      limits.memory = std::min(limits.memory, least_on_the_way("/sys/fs/cgroup", group, "memory.max"));
      limits.swap = least_on_the_way("/sys/fs/cgroup", group, "memory.swap.max");
    } else if (controllers == "memory") {  // Version 1.
      limits.memory =
          std::min(limits.memory, least_on_the_way("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"));
    }
  }
  return limits;
}

}  // namespace tidecast::node
