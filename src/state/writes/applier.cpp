#include "writes/applier.hpp"

namespace tidecast::writes {
namespace {

// What a larger record touches would leave the cache before it is used.
constexpr std::size_t kMostPreparedBytes = 64 * 1024;

constexpr std::size_t kStepsAhead = 4;

}  // namespace

Applier::Applier(table::Table& table) : table_(table) {}

void Applier::prepare(const log::Record& record) {
  if (record.header.kind != log::RecordKind::writes || record.body.size() > kMostPreparedBytes) return;
  // Records that this one replaces were abandoned.
  while (next_ != oldest_ &&
         prepared_[(next_ - 1) % kMostPrepared].header().previous >= record.header.previous) {
    --next_;
  }
  if (next_ == oldest_) oldest_ = next_ = 0;  // The first plans stay in the cache.
  if (next_ - oldest_ == kMostPrepared) return;

  Plan& plan = prepared_[next_ % kMostPrepared];
  if (!plan.make(record)) return;
  ++next_;
  for (std::size_t i = 0; i < plan.steps().size(); i += Plan::kWarmSteps) plan.warm(table_, i);
}

bool Applier::apply(const log::Record& record) { return run(record, false); }

bool Applier::replay(const log::Record& record) { return run(record, true); }

bool Applier::run(const log::Record& record, bool skip_misfits) {
  const log::RecordHeader& header = record.header;
  if (header.kind == log::RecordKind::writes) {
    Plan* prepared = take_prepared(record);
    if (!prepared && !unprepared_.make(record)) return false;
    if (!follow(prepared ? *prepared : unprepared_, prepared != nullptr, skip_misfits)) return false;
  } else if (header.kind == log::RecordKind::opening && header.count > 1) {
    table_.discard(header.first(), header.last() - 1);
    if (table_.is_damaged()) return false;
  }
  table_.publish(header.last());
  return true;
}

bool Applier::run(const log::Record& record, Plan& plan, bool skip_misfits) {
  if (record.header.kind != log::RecordKind::writes) return run(record, skip_misfits);
  if (!follow(plan, false, skip_misfits)) return false;
  table_.publish(record.header.last());
  return true;
}

Plan* Applier::take_prepared(const log::Record& record) {
  while (oldest_ != next_) {
    Plan& plan = prepared_[oldest_ % kMostPrepared];
    if (plan.header().previous > record.header.previous) break;
    ++oldest_;
    if (plan.is_for(record)) return &plan;
  }
  return nullptr;
}

// All but patches.
[[gnu::noinline]] bool Applier::perform(const Plan& plan, const Plan::Step& step, bool skip_misfits) {
  const Sequence by = plan.header().previous + step.write;
  const table::Key key(table::Space::user, step.key_text(), step.hash);
  switch (step.action) {
    case Plan::Action::put: return table_.put(key, {step.bytes, step.size}, by);
    case Plan::Action::remove: table_.remove(key, by); return !table_.is_damaged();
    case Plan::Action::forget:
      OnceRecord(client_id(key.bytes)).forget(table_, step.offset, by);
      return !table_.is_damaged();
    case Plan::Action::claim:
      return OnceRecord(client_id(key.bytes)).claim(table_, key.bytes, load<Predecessor>(step.bytes), by);
    case Plan::Action::patch:
    case Plan::Action::add_receipts: break;
  }
  const Plan::ReceiptRun& run = plan.run(step);
  const auto added = OnceRecord(run.client)
                         .add(table_, key.bytes, run.first_request, plan.receipts(run),
                              plan.header().previous + run.last_write);
  return added == OnceRecord::Added::yes || (added == OnceRecord::Added::entry_missing && skip_misfits);
}

bool Applier::follow(Plan& plan, bool is_warm, bool skip_misfits) {
  const std::span<const Plan::Step> steps = plan.steps();
  for (std::size_t first = 0; first < steps.size(); first += Plan::kWarmSteps) {
    const std::span burst = steps.subspan(first, std::min(Plan::kWarmSteps, steps.size() - first));
    if (!is_warm) plan.warm(table_, first);
    for (const Plan::Step& step : burst) {
      // Other work has pushed the entries out of the nearest cache since they were fetched.
      const Plan::Step& soon = *std::min(&step + kStepsAhead, &steps.back());
      table_.prefetch_entry(soon.guess, soon.key_size, soon.offset, 1);
      if (step.action == Plan::Action::patch) [[likely]] {
        const table::Key key(table::Space::user, step.key_text(), step.hash);
        const bool fits = table_.patch(key, step.offset, {step.bytes, step.size},
                                       plan.header().previous + step.write, plan.hint(step));
        if (!fits && !skip_misfits) return false;
      } else if (!perform(plan, step, skip_misfits)) {
        return false;
      }
      if (step.then_publish) table_.publish(plan.header().previous + step.write);
    }
  }
  return true;
}

}  // namespace tidecast::writes
