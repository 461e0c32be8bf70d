#pragma once

#include <pthread.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "table/handout.hpp"
#include "table/view.hpp"

namespace tidecast::table {

// A node's table, mapped for reading. Safe to share between threads.
//
// Sealed memory is freed only once nobody maps it, and the node's next run needs it. So a thread sleeps until
// the node ends, and then lets go. The view then shows an empty table that refuses reads, and those under way
// fail.
class MappedTable {
 public:
  // Readers of one table share one mapping, and so its page tables. If its node does not answer, the result
  // has let go already. Throws std::runtime_error.
  static std::shared_ptr<const MappedTable> open(const std::filesystem::path& file);
  // The same for a read that has been refused, but null if the node does not answer. Only the first call for
  // each run of the node waits for long, and `awaited` remembers that run.
  static std::shared_ptr<const MappedTable> reopen(const std::filesystem::path& file, std::uint64_t& awaited);

  explicit MappedTable(Delivery delivery);
  MappedTable(const Label& label, Condition reason);
  MappedTable(const MappedTable&) = delete;
  MappedTable& operator=(const MappedTable&) = delete;
  ~MappedTable();

  const View& view() const { return view_; }
  std::uint64_t run() const { return label_.run; }
  bool has_let_go() const { return has_let_go_; }
  // Once it has. The view's header says so only a moment later.
  Condition last_condition() const { return last_condition_; }
  // False if it was made before a reboot or in another time namespace, so that its deadline means nothing.
  bool shares_our_clock() const { return shares_our_clock_.load(std::memory_order_relaxed); }
  // A forked child lacks the thread, and may be on another clock than its parent.
  void resume_in_child() noexcept;

 private:
  explicit MappedTable(const Label& label);
  // Returns an errno, or 0.
  int watch_node() noexcept;
  void disown_lost_numbers() noexcept;
  void let_go(Condition reason) noexcept;

  const Label label_;
  std::atomic<bool> shares_our_clock_;
  std::atomic<bool> has_let_go_ = false;
  Condition last_condition_{};
  Addresses addresses_;
  Vmclock vmclock_;
  View view_;
  Fd life_, stop_;
  std::pair<dev_t, ino_t> life_file_, stop_file_;
  std::atomic<bool> is_ending_{false};
  std::optional<pthread_t> watcher_;
};

}  // namespace tidecast::table
