#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "table/bus_guard.hpp"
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
  bool shares_our_clock() const { return shares_our_clock_.load(std::memory_order_relaxed); }
  // A forked child may be on another clock than its parent.
  void compare_clocks() const noexcept;

  // Gives the file's memory up for good. The view then shows an empty table that refuses reads for this
  // reason, and those under way fail. The same happens by itself if the file cannot give a page.
  bool let_go(Condition reason) const noexcept;

 private:
  std::uint64_t clock_;
  mutable std::atomic<bool> shares_our_clock_;
  mutable std::atomic<bool> has_let_go_ = false;
  View view_;
  std::optional<BusGuard> guard_;
};

}  // namespace tidecast::table
