#include "writes/applier_queue.hpp"

#include "base/coverage.hpp"

namespace tidecast::writes {

ApplierQueue::ApplierQueue(Applier& whole, const Settings& settings)
    : whole_(whole),
      table_(whole.table_),
      settings_(settings),
      shares_(table_.view(), settings.appliers),
      threads_(settings.appliers),
      meeting_(settings.appliers) {
  for (std::size_t share = 0; share < appliers(); ++share) members_.emplace_back(share, table_.store(share));
  deal_shares();
  resume();
}

void ApplierQueue::use_threads(std::size_t count) {
  require(is_at_rest_ && is_halted_ && count <= members_.size(), "appliers come and go only at a halt");
  threads_ = count;
  settings_ = {live(count).appliers, settings_.skips_misfits, live(count).round_bytes};
  shares_ = table::Shares(table_.view(), settings_.appliers);
  deal_shares();
  resume();
}

void ApplierQueue::deal_shares() {
  meeting_.restart(appliers());
  for (Member& member : working()) {
    member.plan.keep_to(shares_.slots(member.share), appliers() * settings_.round_bytes);
    member.state = member.share == 0 ? Member::State::has_table : Member::State::waits_for_gate;
    member.passed = gate_;
    member.decoded = member.made = member.seen_pushed = popped_;
  }
}

void ApplierQueue::push(const log::Record& record) {
  require(has_room() && record.header.kind == log::RecordKind::writes,
          "appliers take only writes, as they fit");
  if (std::exchange(is_at_rest_, false)) {
    whole_.begin_after(record.header.previous);
    table_.publisher().lend(table_.totals());
  }
  const std::uint64_t start =
      std::exchange(pushed_bytes_, pushed_bytes_ + sizeof record.header + record.body.size());
  slots_[pushed_count_ % kSlots] = {record, start, pushed_bytes_};
  pushed_.store(++pushed_count_, std::memory_order_release);
}

void ApplierQueue::commit(std::size_t bytes, std::size_t budget) {
  const std::uint64_t before = committed_count_, oldest = slots_[popped_ % kSlots].start;
  for (; committed_count_ != pushed_count_; ++committed_count_) {
    const Pushed& next = slots_[committed_count_ % kSlots];
    if (next.end - oldest > bytes || next.start - oldest >= budget) break;
    table_.publisher().allow(next.record.header.last());
  }
  if (committed_count_ != before) committed_.store(committed_count_, std::memory_order_release);
}

bool ApplierQueue::pop() {
  if (popped_ == seen_applied_ && is_busy()) seen_applied_ = applied_.load(std::memory_order_acquire);
  if (popped_ == seen_applied_) return false;
  table::Totals totals;
  for (const Member& member : members_) {  // Finding the end of working() would cost 29 instructions.
    if (member.share == appliers()) break;
    totals = totals + member.totals[popped_ % kSlots];
  }
  table_.publisher().on_shown(slots_[popped_++ % kSlots].record.header.last(), totals);
  return true;
}

bool ApplierQueue::halt(Duration patience) {
  constexpr Duration kUsualStay = 60us;
  Patience left(patience);
  is_halted_ = true;
  for (Member& member : threaded()) {
    if (Patience brief(kUsualStay); on_slow_to_leave && patience > kUsualStay && !member.latch.close(brief))
      on_slow_to_leave(member.share);
    is_halted_ &= member.latch.close(left);
  }
  return is_halted_;
}

void ApplierQueue::resume() {
  require(std::exchange(is_halted_, false), "appliers resume only after a halt");
  for (Member& member : threaded()) member.latch.open();
}

// Beside an applier, this thread could come to wait for a lock that a stalled one holds.
void ApplierQueue::finish() {
  const bool was_halted = is_halted_;
  halt(Patience::kEndless);
  finish_alone();
  if (!was_halted) resume();
}

void ApplierQueue::finish_alone() {
  while (applied_.load(std::memory_order_acquire) != committed_count_ && !has_failed())
    for (Member& member : working()) step(member);
}

void ApplierQueue::work_alone() {
  require(threads_ == 0, "no thread shares the owner's work");
  step(members_.front());
}

void ApplierQueue::rest() {
  if (std::exchange(is_at_rest_, true)) return is_halted_ ? resume() : void();
  require(!is_busy() || (has_failed() && popped_ == applied_),
          "appliers rest only once their work is popped");
  halt(Patience::kEndless);
  pushed_ = committed_ = pushed_count_ = committed_count_ = popped_;
  has_failed_ = false;
  is_sound_ = true;
  table_.gather();
  table_.publisher().reclaim();
  whole_.end_at(table_.applied());
  for (Member& member : working()) {
    member.decoded = member.made = member.seen_pushed = popped_;
    member.changes.skip_to(member.plan.end());
    member.plan.release(member.plan.end());
  }
  resume();
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

bool ApplierQueue::work(std::size_t applier) noexcept {
  const Latch::Stay stay = enter(applier);
  return stay && step(members_[applier]);
}

// A key that every round changes can be read only between two rounds. So the next is opened only after
// reach_entries(), which takes a microsecond or two, and which every applier has to do in any case.
bool ApplierQueue::step(Member& member) noexcept {
  bool worked = member.changes.reach_entries();
  worked |= open_round(member);
  if (decode(member)) {
    worked = true;
    open_round(member);
  }
  worked |= member.changes.reach_slots();
  worked |= make(member);
  return worked;
}

// It keeps two rounds ahead. With more, their pages and lines would be gone again when they are needed.
bool ApplierQueue::decode(Member& member) {
  const std::uint64_t before = member.decoded;
  for (;; ++member.decoded) {
    if (member.decoded > member.made &&
        slots_[(member.decoded - 1) % kSlots].end - slots_[member.made % kSlots].start >=
            3 * appliers() * settings_.round_bytes)
      break;
    if (member.decoded == member.seen_pushed) member.seen_pushed = pushed_.load(std::memory_order_acquire);
    if (member.decoded == member.seen_pushed) break;
    const auto most_growth = member.plan.add(slots_[member.decoded % kSlots].record, table_.view());
    member.records[member.decoded % kSlots] = {member.plan.end(), most_growth};
  }
  return member.decoded != before;
}

// For the one that has the whole table.
template <class Work>
bool ApplierQueue::attempt(const Work& work) {
  try {
    if (work()) return true;
  } catch (const Error&) {
    error_ = std::current_exception();
  }
  return is_sound_ = false;
}

bool ApplierQueue::open_round(Member& member) {
  if (member.state != Member::State::has_table || member.made == member.decoded || !is_sound_) return false;
  const std::uint64_t limit = std::min(member.decoded, committed_.load(std::memory_order_acquire));
  if (member.made == limit) return false;
  const Pushed& first = slots_[member.made % kSlots];
  std::uint64_t end = member.made, most_growth = 0;
  while (end != limit && member.records[end % kSlots].most_growth &&
         slots_[end % kSlots].start - first.start < appliers() * settings_.round_bytes)
    most_growth += *member.records[end++ % kSlots].most_growth;

  table_.begin_run();
  const bool is_open = attempt([&] {
    const bool is_shared = end != member.made && make_room(most_growth, first.record.header.first());
    // In a table that is nearly full, only the log's own order is sure to fit.
    if (!is_shared && !(whole_.plan(first.record) && whole_.follow(whole_.plan_, settings_.skips_misfits)))
      return false;
    open_gate(member, is_shared ? end : member.made + 1, !is_shared);
    return true;
  });
  if (!is_open) has_failed_.store(true, std::memory_order_release);
  return true;
}

// The table stays shared out for many rounds, since gathering it takes lines from every thread.
bool ApplierQueue::make_room(std::uint64_t most_growth, Sequence by) {
  constexpr std::uint64_t kMostSpare = 4 << 20;
  if (appliers() == 1) return true;
  const table::Storage& storage = table_.storage();
  if (!storage.is_shared_out || room_ < most_growth) {
    table_.gather();
    const std::uint64_t unused = storage.room_beyond(storage.heap.total_cost());
    room_ = std::max(most_growth, std::min(unused / 2, kMostSpare));
    if (!table_.share_out(shares_, room_, by)) return false;
  }
  room_ -= most_growth;
  return true;
}

void ApplierQueue::open_gate(Member& member, std::uint64_t end, bool is_made) {
  member.state = Member::State::waits_for_gate;
  gate_.store({end, is_made, member.passed.serial + 1U}, std::memory_order_release);
}

bool ApplierQueue::make(Member& member) {
  using State = Member::State;
  if (member.state == State::waits_for_gate) {
    const Gate gate = gate_.load(std::memory_order_acquire);
    if (gate.serial == member.passed.serial || member.decoded < gate.end) return false;
    member.passed = gate;
  } else if (member.state == State::has_table || !meeting_.is_alone(member.share)) {
    return false;
  }

  const Plan::Step* left = nullptr;
  if (member.state == State::waits_to_be_alone || appliers() == 1) {
    attempt([&] {
      left = make_records(member, true);
      return !left || !left->changes_key() || whole_.perform(*left);
    });
  } else if (left = make_records(member, false); left && left->changes_key()) {
    cover<"appliers: one waits to be alone">();
    member.state = State::waits_to_be_alone;
    meeting_.ask_to_be_alone(member.share);
    return true;
  }
  if (left) member.changes.skip_to(member.changes.next() + 1);
  member.state = State::waits_for_gate;
  if (meeting_.arrive(member.share)) on_all_arrived(member, left);
  member.plan.release(member.changes.next());
  return true;
}

const Plan::Step* ApplierQueue::make_records(Member& member, bool is_alone) {
  for (; member.made != member.passed.end; ++member.made) {
    const std::size_t end = member.records[member.made % kSlots].end_step;
    if (member.passed.is_made) member.changes.skip_to(end);
    if (const Plan::Step* left = member.changes.make(end, {settings_.skips_misfits, is_alone})) return left;
    member.totals[member.made % kSlots] = member.store.totals();
  }
  return nullptr;
}

// All are at the round's end, or else at a step that they have in common.
void ApplierQueue::on_all_arrived(Member& member, const Plan::Step* common) {
  member.state = Member::State::has_table;
  if (!attempt([&] { return is_sound_ && (!common || whole_.perform(*common)); })) {
    has_failed_.store(true, std::memory_order_release);
  } else if (common) {
    if (appliers() > 1) cover<"appliers: they meet inside a record">();
    member.changes.reach_entries();
    open_gate(member, member.passed.end, false);
  } else {
    table_.publisher().show(slots_[(member.made - 1) % kSlots].record.header.last());
    applied_.store(member.made, std::memory_order_release);
  }
}

}  // namespace tidecast::writes
