#pragma once

#include <memory>

#include "groups/arrears.hpp"
#include "groups/backlog.hpp"
#include "groups/pool.hpp"
#include "groups/settings.hpp"
#include "groups/tree_edit.hpp"
#include "table/shares.hpp"

namespace tidecast::groups {

// The writing side of a node's groups of keys. See docs/design/groups.md.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): what changes has its own lines.
class Groups final : public table::Annex {
 public:
  // Null if there are no patterns.
  static std::unique_ptr<Groups> make(const Settings& settings);
  explicit Groups(Settings settings);
  // What they take at first.
  static std::uint64_t size_for(const Settings& settings);

  std::uint64_t size() const override;
  std::uint64_t size_beside(std::uint64_t capacity) const override {
    return Region::size_for(limit_beside(capacity) + kSpareBlocks);
  }
  std::uint64_t touched_size() const override { return Region::size_for(pool_.touched()); }
  void grow_beside(std::uint64_t capacity) override { limit_ = limit_beside(capacity); }
  void place(std::byte* end) override { pool_.place(end, (size() - Region::size_for(0)) / sizeof(Block)); }
  void clear() override;
  void save(Buffer& to) const override;
  bool restore(Bytes saved) override;
  void begin_load() override;
  bool is_settled() const override { return next_to_settle_ >= backlogs_.size(); }
  bool settle() override;
  bool end_load() override;
  bool add(std::string_view key, Sequence by, std::size_t share) override {
    return change(key, true, by, efforts_[share]);
  }
  bool remove(std::string_view key, Sequence by, std::size_t share) override {
    return change(key, false, by, efforts_[share]);
  }
  void lower_marks(Sequence applied) override;
  bool take_turn(Instant now) override;
  void begin_run() override;
  bool has_arrears() const override { return arrears_.keys() != 0; }
  bool is_behind() const override { return arrears_.is_over_limit(); }
  std::uint64_t pieces() const override { return pool_.touched(); }
  bool is_sound(std::uint64_t piece) const override;

  // The rest are for any thread.
  static const Groups* of(const table::Annex* annex) { return static_cast<const Groups*>(annex); }
  // Whether that is the check which the writer last left in a root, or in the directory.
  bool remembers(std::uint32_t root, std::uint64_t check) const {
    return root < roots_.size() && roots_[root].check.load(std::memory_order_relaxed) == check;
  }
  struct Room {
    std::uint64_t memory = 0, used = 0;
    std::uint64_t overflows = 0;  // Groups, or whole trees, that were lost.
  };
  static Room room_of(const table::Annex* annex);
  // The blocks that its changes have loaded and stored, but for a load's merges.
  std::uint64_t work() const;

 private:
  // So that no change fails half way. Half of them cover one change in the deepest tree by every share.
  static constexpr std::uint32_t kSpareBlocks = 3840;

  struct Root {
    std::atomic<std::uint64_t> check;
    SpinLock lock;
  };

  // Of one share.
  struct alignas(2 * kCacheLine) Effort {
    std::atomic<std::uint64_t> work;
    std::uint64_t run = 0, work_before_run = 0;
  };

  bool change(std::string_view key, bool is_added, Sequence by, Effort& effort);
  bool puts_off(std::uint32_t root, Effort& effort) const;
  void catch_up();
  // Needs the lock of its root. Returns its work.
  std::size_t change_tree(const Item& item, std::uint32_t block, bool is_added, std::optional<Sequence> by);
  bool edit_group(Node& root, const Item& item, bool is_added, TreeEdit& tree);
  bool looks_sound(std::uint64_t piece) const;
  void merge_backlog(std::uint32_t block, bool leaves_room);
  void lose_tree(Node& root);
  void edit_tree(std::uint32_t block, const auto& edit);
  void store_directory(Kind kind);
  std::uint32_t limit_beside(std::uint64_t capacity) const;
  std::uint32_t trees() const { return roots_.size() - 1; }
  std::string directory() const;
  std::uint64_t digest() const;

  const Settings settings_;
  std::atomic<std::uint32_t> limit_;  // In blocks.
  std::vector<Root> roots_;           // By their blocks.
  std::vector<Backlog> backlogs_;     // Likewise. Empty but during a load.
  std::atomic<std::uint32_t> next_to_settle_ = 0;
  std::atomic<std::int64_t> unsettled_bytes_ = 0;  // Of the backlogs from that one on.
  Link directory_sequel_;                          // Since clear().
  std::atomic<std::uint64_t> overflows_ = 0;
  Pool pool_;

  std::array<Effort, table::Shares::kMost> efforts_;
  Arrears arrears_{pool_};
  std::atomic<bool> has_turns_ = false;
  std::atomic<std::uint64_t> runs_ = 0;  // Of those that were the first of a turn.
  alignas(kCacheLine) std::atomic<bool> has_new_turn_ = false;
  SpinLock catching_up_;
  std::atomic<std::uint64_t> catch_ups_ = 0;  // It rises before and after each.
  std::atomic<std::uint64_t> late_work_ = 0;
};

}  // namespace tidecast::groups
