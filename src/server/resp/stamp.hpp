// `tidecast configure` stamps its passwords file with a checksum, in a comment. A node can then tell that
// somebody has edited its copy, which the next deployment would undo.
#pragma once

#include <filesystem>
#include <string>

namespace tidecast::resp {

// The file's text, with a stamp in place of any that it had.
std::string stamped(const std::filesystem::path& file);

// Throws if the file has a stamp, and has changed since.
void require_unedited(const std::filesystem::path& file);

}  // namespace tidecast::resp
