#pragma once

#include <filesystem>

namespace tidecast::disk {

// Whether `path` is, or would be made, on a file system that a power cut empties.
bool is_volatile(const std::filesystem::path& path);

// Throws if that is so of a voter's folder.
void require_durable(const std::filesystem::path& folder);

}  // namespace tidecast::disk
