// What root makes goes to the owner of the folder above, who will run the node.
#pragma once

#include <filesystem>

#include "base/fd.hpp"

namespace tidecast {

// For a file or folder that has just been made. It does nothing unless root has made it.
void give_to_owner(const Fd& made, const Fd& above);

// open() with O_CREAT, for a file that is given to its owner. It follows no link, and sets errno if it fails.
Fd create_for_owner(const std::filesystem::path& file, int flags, mode_t mode = 0600);

}  // namespace tidecast
