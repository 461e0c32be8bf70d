// `configure` writes each node.toml anew, and must not undo an operator's edit of it in silence. So it ends
// the file with a checksum of its settings, in a comment.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>
#include <vector>

namespace tidecast::deploy {

// The text of a node.toml.
std::string with_checksum(const toml::table& settings);

// The settings of an edited `file` that `next` lacks, changes or puts back.
std::vector<std::string> edits_undone(const std::filesystem::path& file, const toml::table& next);

}  // namespace tidecast::deploy
