// A history on disk: a magic line, then each operation's Facts, three counts, its parts and a checksum.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>

#include "torture/history.hpp"

namespace tidecast::torture {

class HistoryWriter {
 public:
  // Never overwrites a file.
  explicit HistoryWriter(const std::filesystem::path& path);
  void add(const Operation& operation);

 private:
  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
};

// Stops quietly at a last operation that is cut short. Throws an Error at one that is damaged.
void read_history(const std::filesystem::path& path, const OperationSink& sink);

}  // namespace tidecast::torture
