#pragma once

#include <filesystem>

#include "base/appender.hpp"

namespace tidecast::bulk {

// A private file that gets its name only when it is whole and synced. "-" is standard output.
//
// Until then it has none, so it ends with the process. Where that is not possible, as on NFS, it has a
// temporary name, and if it is left behind, the next of these in that folder removes it.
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
  bool is_nameless_ = false;
  Appender file_;
  std::uint64_t flushing_ = 0;  // The disk has been given everything before this.
};

}  // namespace tidecast::bulk
