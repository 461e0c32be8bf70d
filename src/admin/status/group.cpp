#include "status/group.hpp"

#include <fmt/format.h>

namespace tidecast::status {

std::string list_of(const Group& group, std::size_t most) {
  std::string list;
  for (std::size_t first = 0, last = 0; first < group.size(); first = ++last) {
    while (last + 1 < group.size() && group[last + 1]->node == group[last]->node + 1) ++last;
    const std::string run = first == last ? std::to_string(group[first]->node)
                                          : fmt::format("{}-{}", group[first]->node, group[last]->node);
    if (list.size() + run.size() >= most - 4) return list + ",...";
    list += (first == 0 ? "" : ",") + run;
  }
  return list;
}

}  // namespace tidecast::status
