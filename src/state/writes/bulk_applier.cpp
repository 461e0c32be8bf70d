#include "writes/bulk_applier.hpp"

#include "base/error.hpp"
#include "base/threads.hpp"

namespace tidecast::writes {
namespace {

// Several times the puts and removals that a few megabytes of log hold, so that few patches wait needlessly.
constexpr std::size_t kMovedKeySlots = 1 << 18;
constexpr std::size_t kMostThreads = 8;

}  // namespace

std::size_t BulkApplier::usual_threads() { return std::min(allowed_cores().size(), kMostThreads); }

BulkApplier::BulkApplier(table::Table& table, std::size_t threads)
    : table_(table),
      applier_(table),
      workers_(threads, Worker{std::vector<std::vector<Patch>>(threads)}),
      is_moved_(kMovedKeySlots),
      barrier_(static_cast<std::ptrdiff_t>(threads)) {
  for (std::size_t worker = 1; worker < threads; worker++) {
    threads_.emplace_back([this, worker] {
      for (barrier_.arrive_and_wait(); !is_ending_; barrier_.arrive_and_wait()) work(worker);
    });
  }
}

BulkApplier::~BulkApplier() {
  is_ending_ = true;
  barrier_.arrive_and_wait();
}

bool BulkApplier::run(Bytes records, log::Point& point, bool skip_misfits) {
  records_.clear();
  while (const auto record = log::take_record(records)) point.advance(records_.emplace_back(*record));
  if (!records.empty()) fail("the log is malformed: a batch ends inside a record");
  skip_misfits_ = skip_misfits;
  plans_.resize(std::max(plans_.size(), records_.size()));
  barrier_.arrive_and_wait();
  work(0);
  for (Worker& worker : workers_) table_.add_to_hash(std::exchange(worker.hash_change, 0));
  if (has_failed_) return false;

  for (std::size_t index = 0; index < records_.size(); index++) {
    if (!applier_.run(records_[index], plans_[index], skip_misfits)) return false;
    for (const Plan::Step& step : plans_[index].steps())
      is_moved_[step.hash % kMovedKeySlots].store(false, std::memory_order_relaxed);
  }
  return true;
}

void BulkApplier::work(std::size_t worker) {
  const std::size_t first = records_.size() * worker / workers_.size();
  const std::size_t end = records_.size() * (worker + 1) / workers_.size();
  for (std::size_t index = first; index < end; index++) decode(index);
  barrier_.arrive_and_wait();

  for (std::vector<Patch>& patches : workers_[worker].patches) patches.clear();
  for (std::size_t index = first; index < end; index++) share_out(plans_[index], workers_[worker]);
  barrier_.arrive_and_wait();

  for (Worker& earlier_first : workers_) patch(earlier_first.patches[worker], workers_[worker]);
  barrier_.arrive_and_wait();
}

void BulkApplier::decode(std::size_t record) {
  Plan& plan = plans_[record];
  const bool has_writes = records_[record].header.kind == log::RecordKind::writes;
  if (!plan.make(has_writes ? records_[record] : log::Record{}, table_.view())) has_failed_ = true;
  for (const Plan::Step& step : plan.steps()) {
    if (step.action == Plan::Action::put || step.action == Plan::Action::remove)
      is_moved_[step.hash % kMovedKeySlots].store(true, std::memory_order_relaxed);
  }
}

void BulkApplier::share_out(Plan& plan, Worker& from) {
  plan.drop_steps([&](const Plan::Step& step) {
    if ((step.action != Plan::Action::patch && step.action != Plan::Action::usual_patch) ||
        is_moved_[step.hash % kMovedKeySlots].load(std::memory_order_relaxed))
      return false;
    const std::size_t owner = (step.hash >> 32) * workers_.size() >> 32;
    from.patches[owner].push_back(
        {step, step.action == Plan::Action::usual_patch, plan.header().previous + step.write});
    return true;
  });
}

void BulkApplier::patch(std::span<Patch> patches, Worker& worker) {
  table::Patcher patcher = table_.patcher();
  for (std::size_t first = 0; first < patches.size(); first += kPrefetchBurst) {
    const std::span burst = patches.subspan(first, std::min(kPrefetchBurst, patches.size() - first));
    for (const Patch& patch : burst) __builtin_prefetch(patch.key);
    prefetch_slots(table_.view(), burst);
    prefetch_entries(table_, burst);
    for (const Patch& patch : burst) {
      const bool fits = (patch.is_usual && patcher.try_usual(patch, patch.by)) ||
                        patcher.patch(patch.user_key(), patch.offset, {patch.bytes, patch.size}, patch.by);
      if (!fits && !skip_misfits_) has_failed_ = true;
    }
  }
  worker.hash_change += patcher.hash_change();
}

}  // namespace tidecast::writes
