#pragma once

#include <filesystem>
#include <functional>

namespace tidecast::disk {

// Runs `make`, which writes a voter's folder. If root runs it, what it made goes to whoever owns the folder,
// or the nearest one above it that existed, since that is the user who will run the node.
void make_for_owner(const std::filesystem::path& folder, const std::function<void()>& make);

}  // namespace tidecast::disk
