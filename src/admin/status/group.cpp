#include "status/group.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidecast::status {

std::string list_of(const std::vector<NodeId>& nodes, std::size_t most) {
  std::string list;
  for (std::size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    while (last + 1 < nodes.size() && nodes[last + 1] == nodes[last] + 1) ++last;
    const std::string run =
        first == last ? std::to_string(nodes[first]) : fmt::format("{}-{}", nodes[first], nodes[last]);
    if (list.size() + run.size() >= most - 4) return list + ",...";
    list += (first == 0 ? "" : ",") + run;
  }
  return list;
}

std::string list_of(const Group& group, std::size_t most) {
  std::vector<NodeId> nodes(group.size());
  std::ranges::transform(group, nodes.begin(), &NodeStatus::node);
  return list_of(nodes, most);
}

}  // namespace tidecast::status
