#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "table/guarded_fd.hpp"
#include "table/handout.hpp"
#include "table/view.hpp"

namespace tidecast::table {

// The node runs another release than this reader, as it may during an upgrade.
struct OtherLayout : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One run of a node's table, mapped for reading. Any thread may call what is const.
class MappedTable {
 public:
  static constexpr Duration kOpeningPatience = 1s;  // For the node's answer.

  // These throw std::runtime_error. If its node does not answer, the result has let go already.
  static std::shared_ptr<const MappedTable> open(const std::filesystem::path& file);
  // Its two steps.
  static Label read_label(const std::filesystem::path& file);
  static std::optional<Delivery> ask(const std::filesystem::path& file, Duration patience, bool& is_late);

  explicit MappedTable(Delivery delivery);
  // For a node that gave no answer, or none in time.
  MappedTable(const Label& label, bool is_late);
  MappedTable(const MappedTable&) = delete;
  MappedTable& operator=(const MappedTable&) = delete;

  const View& view() const { return view_; }
  std::uint64_t run() const { return label_.run; }
  bool has_let_go() const { return has_let_go_; }
  // Once it has. The view's header says so only a moment later.
  Condition last_condition() const { return last_condition_; }
  // False if it was made before a reboot or in another time namespace, so that its deadline means nothing.
  bool shares_our_clock() const { return shares_our_clock_.load(std::memory_order_relaxed); }
  // A forked child may be on another clock than its parent.
  void check_clock() noexcept;

  // A pipe that ends with the node, or -1 if it has let go, or the program has closed that.
  int life() const { return life_.get(); }
  // The view then shows an empty table that refuses reads, and those under way fail.
  void let_go() noexcept { let_go(view_.header().condition); }

 private:
  explicit MappedTable(const Label& label);
  void let_go(Condition reason) noexcept;

  const Label label_;
  std::atomic<bool> shares_our_clock_;
  std::atomic<bool> has_let_go_ = false;
  Condition last_condition_{};
  Addresses addresses_;
  Vmclock vmclock_;
  View view_;
  GuardedFd life_;
};

}  // namespace tidecast::table
