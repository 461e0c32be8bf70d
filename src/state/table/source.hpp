#pragma once

#include <thread>
#include <vector>

#include "table/mapped_table.hpp"

namespace tidecast::table {

// The tables that one file names in turn, for all the readers of a process. Any thread may call it.
//
// Sealed memory is freed only once nobody maps it, and the node's next run needs it. To unmap a table, or to
// ask a node for the next, takes longer than a read may. So a thread of its own does both.
class Source {
 public:
  // The node's own readers leave the thread on the cores that the node gave them.
  static std::shared_ptr<Source> of(const std::filesystem::path& file, bool is_nodes_own);

  Source(std::filesystem::path file, bool is_nodes_own) : file_(std::move(file)), may_move_(!is_nodes_own) {}
  Source(const Source&) = delete;
  ~Source();

  // As MappedTable::open(). Readers of one table share one mapping, and so its page tables.
  std::shared_ptr<const MappedTable> open();
  // After open(). It looks at neither the file nor the node.
  std::shared_ptr<const MappedTable> newest() const;
  // Null unless it has a live table that is newer. It never waits.
  std::shared_ptr<const MappedTable> after(const MappedTable& table) const;
  // At its last look. Then open() gives a table that has let go.
  bool meets_other_layout() const { return meets_other_layout_.load(std::memory_order_relaxed); }
  // For a read that waits for the next table, now and then.
  void make_way();

  // A forked child lacks the thread.
  void resume_in_child() noexcept;

 private:
  std::shared_ptr<MappedTable> live_table(std::uint64_t run) const;
  std::shared_ptr<MappedTable> add(std::shared_ptr<MappedTable> table);
  std::shared_ptr<MappedTable> attach(const Label& label, Duration patience, bool& is_late);
  Label read_label();
  void start();
  void watch();
  void look();

  const std::filesystem::path file_;
  const bool may_move_;
  std::atomic<const MappedTable*> newest_ = nullptr;
  std::atomic<bool> has_thread_ = false, meets_other_layout_ = false;
  // Under one mutex for all sources.
  // So no read drops the last hold on one. Oldest first, but one that has let go never hides a live one.
  std::vector<std::shared_ptr<MappedTable>> tables_;
  GuardedFd stop_;
  std::unique_ptr<std::jthread> thread_;
};

}  // namespace tidecast::table
