#pragma once

#include <filesystem>

#include "base/appender.hpp"

namespace tidecast::bulk {

// A private file that gets its name only when it is whole and synced. "-" is standard output.
class OutputFile {
 public:
  // This and commit() throw if `path` exists, unless it is a plain file and `replace` is set.
  OutputFile(std::filesystem::path path, bool replace);
  OutputFile(const OutputFile&) = delete;
  // Removes what was not committed.
  ~OutputFile();

  void write(std::string_view bytes);
  void commit();
  // Where to spill what goes into it.
  std::filesystem::path spill_folder() const;

 private:
  void require_free_name() const;
  void write_behind();

  std::filesystem::path path_;
  bool may_replace_;
  std::string partial_;  // Empty for standard output, and once committed.
  Appender file_;
  std::uint64_t flushing_ = 0;  // The disk has been given everything before this.
};

}  // namespace tidecast::bulk
