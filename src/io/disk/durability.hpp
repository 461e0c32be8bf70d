#pragma once

#include <filesystem>

namespace tidecast::disk {

// Throws if `folder` is, or would be made, on a file system that a power cut empties.
void require_durable(const std::filesystem::path& folder);

}  // namespace tidecast::disk
