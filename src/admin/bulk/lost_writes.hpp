// The writes that a promotion lost, from the folders of a site that cannot start.
#pragma once

#include <filesystem>
#include <map>

#include "base/types.hpp"

namespace tidecast::bulk {

// Of these stopped voters' folders, one that holds every write which their site acknowledged after `kept`.
// Throws unless they prove that.
std::filesystem::path folder_with_lost_writes(const std::map<NodeId, std::filesystem::path>& folders,
                                              Sequence kept);

}  // namespace tidecast::bulk
