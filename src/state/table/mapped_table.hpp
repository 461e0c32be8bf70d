#pragma once

#include <filesystem>
#include <memory>

#include "table/view.hpp"

namespace tidecast::table {

// A table file, mapped for reading. Safe to share between threads.
class MappedTable {
 public:
  // Readers of one file share one mapping, and so its page tables. Throws std::runtime_error.
  static std::shared_ptr<const MappedTable> open(const std::filesystem::path& file);

  MappedTable(int fd, const Identity& identity);
  MappedTable(const MappedTable&) = delete;
  MappedTable& operator=(const MappedTable&) = delete;
  ~MappedTable();

  const View& view() const { return view_; }
  // False if it was made before a reboot or in another time namespace, so that its deadline means nothing.
  bool shares_our_clock() const { return shares_our_clock_; }

 private:
  bool shares_our_clock_;
  View view_;
};

}  // namespace tidecast::table
