#pragma once

#include <filesystem>
#include <functional>

namespace tidecast::disk {

using Report = std::function<void(std::string_view name, const std::string& value)>;

// Checks a voter's folder or any of our files, and reports facts as it learns them. Changes nothing. Throws
// at the first damage.
void inspect(const std::filesystem::path& path, const Report& report);

}  // namespace tidecast::disk
