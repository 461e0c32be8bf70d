#pragma once

#include "status/survey.hpp"

namespace tidecast::status {

using Group = std::vector<const NodeStatus*>;

// Like "5-9,12". A list that would be longer than `most` ends with ",...".
std::string list_of(const std::vector<NodeId>& nodes, std::size_t most);
std::string list_of(const Group& group, std::size_t most);

}  // namespace tidecast::status
