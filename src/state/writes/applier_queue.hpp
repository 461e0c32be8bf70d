#pragma once

#include <deque>
#include <functional>
#include <ranges>

#include "writes/applier.hpp"
#include "writes/key_changes.hpp"
#include "writes/latch.hpp"
#include "writes/meeting.hpp"

namespace tidecast::writes {

// Takes `writes` records from one thread, its owner, to any number of appliers. The result does not depend on
// how many there are. See "Applying" in docs/design/table.md.
//
// Each applier decodes every record, and makes the changes of its own share of the keys. They meet after each
// round. The last to arrive has the whole table, shows readers the round's last number, and opens the next.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): each thread's part has its own lines.
class ApplierQueue {
 public:
  struct Settings {
    std::size_t appliers = 1;
    bool skips_misfits = false;                        // As in Applier::replay().
    std::size_t round_bytes = Plan::kBytesPerPublish;  // For each applier.
  };

  // For a table that has readers, and a node with so many threads for appliers. Several wait less for each
  // other in longer rounds.
  static Settings live(std::size_t threads) {
    return threads <= 1 ? Settings{}
                        : Settings{.appliers = threads, .round_bytes = 2 * Plan::kBytesPerPublish};
  }

  // `whole` does what needs the whole table. Its owner may use it, and change the table, only at rest.
  ApplierQueue(Applier& whole, const Settings& settings);

  // A record is decoded once it is pushed, and applied once it is committed. It stays in place until then.
  bool has_room() const { return pushed_count_ - popped_ < kSlots; }
  void push(const log::Record& record);
  // Both count from the oldest record. Commits those that end within `bytes`, and start within `budget`.
  void commit(std::size_t bytes = SIZE_MAX, std::size_t budget = SIZE_MAX);
  // False unless the oldest record has been applied. The table then has its number and totals.
  [[nodiscard]] bool pop();
  // The records that are committed, and not popped.
  std::size_t due() const { return committed_count_ - popped_; }
  bool is_busy() const { return popped_ != committed_count_; }
  // As when Applier::apply() is false. No later record is applied before rest().
  bool has_failed() const { return has_failed_.load(std::memory_order_acquire); }

  // Keeps the appliers out until resume() or rest(). False if one is still at work after that long. The next
  // two wait for them without limit, unless this has succeeded.
  bool halt(Duration patience);
  void resume();
  // Returns once all that is committed has been applied, or has failed. It does what is left itself.
  void finish();
  // The same, if no other thread can be at work.
  void finish_alone();
  // Once pop() has nothing more to give: forgets the other records, and hands the table back. It throws what
  // an applier has met.
  void rest();
  bool is_at_rest() const { return is_at_rest_; }
  // At rest, after halt(): goes on as live() with so many threads, up to the appliers that it was made with.
  // With none, work() does nothing, and the owner calls finish_alone() and work_alone().
  void use_threads(std::size_t count);
  std::size_t threads() const { return threads_; }
  void work_alone();
  // halt() calls it for an applier that is slow to leave, as one is whose thread has lost its core.
  std::function<void(std::size_t applier)> on_slow_to_leave;

  // Any thread. Does a bounded piece of that applier's work, if it has any. It never waits.
  bool work(std::size_t applier) noexcept;
  // What that begins with. Nothing else works for that applier during the stay.
  Latch::Stay enter(std::size_t applier) { return members_[applier].latch.enter(); }
  std::size_t appliers() const { return shares_.count(); }

 private:
  static constexpr std::size_t kSlots = 256;

  struct Pushed {
    log::Record record;
    std::uint64_t start = 0, end = 0;  // In the bytes of all that were pushed.
  };
  // What the appliers may do next. Records are counted from the first that was ever pushed.
  struct Gate {
    std::uint64_t end : 55 = 0;     // The round's records end here.
    std::uint64_t is_made : 1 = 0;  // One thread has made their changes already.
    std::uint64_t serial : 8 = 0;
  };
  // NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding)
  struct alignas(2 * kCacheLine) Member {
    enum class State : std::uint8_t { waits_for_gate, waits_to_be_alone, has_table };
    struct Decoded {
      std::size_t end_step = 0;
      std::optional<std::uint64_t> most_growth;
    };

    Member(std::size_t share, table::Store& store) : share(share), store(store) {}

    const std::size_t share;
    Latch latch;
    State state = State::waits_for_gate;
    Gate passed;
    std::uint64_t decoded = 0, made = 0;  // Records.
    std::uint64_t seen_pushed = 0;
    Plan plan;
    table::Store& store;
    KeyChanges changes{plan, store};
    std::array<Decoded, kSlots> records;
    // Its store's, after each record. The owner reads them.
    alignas(2 * kCacheLine) std::array<table::Totals, kSlots> totals;
  };

  auto working() { return std::views::take(members_, static_cast<std::ptrdiff_t>(appliers())); }
  auto threaded() { return std::views::take(members_, static_cast<std::ptrdiff_t>(threads_)); }
  void deal_shares();
  bool step(Member& member) noexcept;
  bool decode(Member& member);
  bool open_round(Member& member);
  bool make_room(std::uint64_t most_growth, Sequence by);
  void open_gate(Member& member, std::uint64_t end, bool is_made);
  bool make(Member& member);
  const Plan::Step* make_records(Member& member, bool is_alone);
  void on_all_arrived(Member& member, const Plan::Step* common);
  template <class Work>
  bool attempt(const Work& work);

  Applier& whole_;
  table::Table& table_;
  // These change only while every latch is closed.
  Settings settings_;
  table::Shares shares_;
  std::size_t threads_;  // The latches of the other members stay closed.
  std::deque<Member> members_;
  Meeting meeting_;

  // The owner's.
  alignas(2 * kCacheLine) std::uint64_t pushed_count_ = 0;
  std::uint64_t committed_count_ = 0, seen_applied_ = 0, popped_ = 0;
  std::uint64_t pushed_bytes_ = 0;
  bool is_at_rest_ = true, is_halted_ = true;

  // From the owner to the appliers.
  alignas(2 * kCacheLine) std::atomic<std::uint64_t> pushed_{0};
  std::atomic<std::uint64_t> committed_{0};
  alignas(2 * kCacheLine) std::array<Pushed, kSlots> slots_;

  // From whichever applier has the table: to the others, to the owner, and to the next that has it.
  alignas(2 * kCacheLine) std::atomic<Gate> gate_{Gate{0, 0, 0}};
  std::uint64_t room_ = 0;  // What puts may still cost before the table is shared out afresh.
  alignas(2 * kCacheLine) std::atomic<std::uint64_t> applied_{0};
  std::atomic<bool> has_failed_{false};
  std::exception_ptr error_;
  alignas(2 * kCacheLine) bool is_sound_ = true;
};

}  // namespace tidecast::writes
