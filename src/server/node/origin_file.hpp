#pragma once

#include "base/table_origin.hpp"

namespace tidecast::node {

// Keeps TABLE.origin true. It outlasts the node, and a run that has joined no cluster leaves the last run's.
class OriginFile {
 public:
  explicit OriginFile(const std::filesystem::path& table) : file_(TableOrigin::file_of(table)) {}

  // Call it now and then. It never throws, and tries again the next time.
  void keep(TableOrigin origin);

 private:
  std::filesystem::path file_;
  TableOrigin written_;
  bool has_warned_ = false;
};

}  // namespace tidecast::node
