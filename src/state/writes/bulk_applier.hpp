#pragma once

#include <atomic>
#include <barrier>
#include <thread>

#include "log/point.hpp"
#include "writes/applier.hpp"

namespace tidecast::writes {

// Applies a long log on several threads, to a table that nobody reads yet: for recovery.
//
// A patch waits on memory, and changes only its own entry. So the patches of keys that a run of records
// neither puts nor removes are shared out by key, and made at once. All else follows on the calling thread,
// in order.
class BulkApplier {
 public:
  // One for each core, up to the number at which the disk is the limit.
  static std::size_t usual_threads();

  explicit BulkApplier(table::Table& table, std::size_t threads = usual_threads());
  ~BulkApplier();

  // Does what Applier::apply() would for each of these whole records, or replay() if `skip_misfits`.
  // Moves `point` past them, and throws if they do not follow it.
  [[nodiscard]] bool run(Bytes records, log::Point& point, bool skip_misfits);

 private:
  struct Patch : table::Touch {
    bool is_usual;
    Sequence by;
  };
  struct alignas(kCacheLine) Worker {
    std::vector<std::vector<Patch>> patches;  // From its records, for each worker.
    std::uint64_t hash_change = 0;
  };

  void work(std::size_t worker);
  void decode(std::size_t record);
  void share_out(Plan& plan, Worker& from);
  void patch(std::span<Patch> patches, Worker& worker);

  table::Table& table_;
  Applier applier_;
  std::vector<Worker> workers_;

  // Of the run under way.
  std::vector<log::Record> records_;
  bool skip_misfits_ = false;
  std::vector<Plan> plans_;
  std::vector<std::atomic<bool>> is_moved_;  // By key hash: a key like this is put or removed.
  std::atomic<bool> has_failed_ = false;

  bool is_ending_ = false;
  std::barrier<> barrier_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidecast::writes
