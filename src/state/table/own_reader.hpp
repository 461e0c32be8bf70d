#pragma once

#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {

// A Reader in the process that writes the table at `file`. It refuses what differs from the writer's shadow.
struct OwnReader {
  static Reader open(const std::filesystem::path& file, const Shadow& shadow);
};

}  // namespace tidecast::table
