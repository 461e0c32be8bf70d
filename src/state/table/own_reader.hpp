#pragma once

#include "table/view.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {

// A Reader in the process that writes the table at `file`. It refuses what differs from the writer's shadow.
struct OwnReader {
  static Reader open(const std::filesystem::path& file, const Shadow& shadow);
  // As Viewer::work(), of all its reads of keys and ranges.
  static std::uint64_t work(const Reader& reader);
  // A read that meets a write is then refused once its further tries have cost so much.
  static void limit_spinning(Reader& reader, std::uint64_t work);
};

}  // namespace tidecast::table
