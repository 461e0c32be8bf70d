#include "disk/log_thread.hpp"

#include "base/threads.hpp"
#include "disk/custody.hpp"

namespace tidecast::disk {
namespace {

// Between looks at the file `last-batch`, which would cost each batch three system calls.
constexpr Duration kMendInterval = 100ms;
// Waking the thread costs the node's thread a system call, so it outlasts the gaps in a steady load.
constexpr Duration kStayAwake = 2ms;
constexpr Duration kHoldInterval = 200us;
// A new segment costs three syncs. If one takes this long, a backlog goes into the segment at hand.
constexpr Duration kSlowSync = 20ms;

}  // namespace

LogThread::LogThread(const Parts& parts)
    : parts_(parts),
      writer_(
          parts.catalog, [&keeper = parts.keeper] { return keeper.take_spare(); },
          parts.keeper.take_resumed()),
      asked_(writer_.end()),
      taken_to_(writer_.end()),
      synced_(writer_.end()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

LogThread::~LogThread() {
  thread_.request_stop();
  work_.ring();
}

void LogThread::write_to(Position end) {
  if (end <= asked_) return;
  asked_ = end;
  wanted_.store(end, std::memory_order_release);
  work_.ring();
}

// It passes the records that wait, so that a vote costs one sync whatever the backlog.
void LogThread::save(const log::Promise& promise) { push({{}, promise}); }

// Records that the disk never got hold no checkpoint up. The backlog before them may need one for its room.
void LogThread::truncate(Position end) {
  const Position kept = std::min(asked_, end);
  const std::lock_guard lock(ring_mutex_);
  const bool is_rewind = end < taken_to_;
  if (is_rewind) parts_.checkpointer.expect_rewind();
  push_rewind({kept, Truncate{end, is_rewind}}, kept, kept, lock);
}

void LogThread::install(const log::Point& end, Position shared) {
  push_restart(Install{parts_.checkpointer.take_received(), end, shared}, end.position);
}

void LogThread::pause() { push_restart(Pause{}, {}); }

void LogThread::resume(Position shared) {
  auto [checkpoint, end] = parts_.checkpointer.take_fresh();
  push_restart(Install{std::move(checkpoint), end, shared}, end.position);
}

void LogThread::remake(const log::Promise& promise, const log::Point& start, Bytes records) {
  parts_.checkpointer.expect_rewind();
  push_restart(Remake{promise, start, Buffer(records.begin(), records.end())},
               start.position + records.size());
}

void LogThread::push_restart(Action action, Position new_end) {
  const std::lock_guard lock(ring_mutex_);
  taken_to_ = std::max(taken_to_, new_end);
  push_rewind({{}, std::move(action)}, {}, new_end, lock);
}

void LogThread::push_rewind(Command command, Position still_valid, Position new_end, const RingLock&) {
  const bool is_rewinding = commands_done_.load(std::memory_order_acquire) < last_rewind_;
  rewind_limit_ = is_rewinding ? std::min(rewind_limit_, still_valid) : still_valid;
  asked_ = new_end;
  wanted_.store(new_end, std::memory_order_release);
  push(std::move(command));
  last_rewind_ = commands_given_;
}

void LogThread::push(Command command) {
  if (!commands_.try_push(std::make_unique<Command>(std::move(command)))) {
    parts_.failure.record(
        Error(fmt::format("the disk under {} has stopped", parts_.options.folder.string())));
  }
  ++commands_given_;
  work_.ring();
}

log::DiskProgress LogThread::progress() const {
  const std::uint64_t done = commands_done_.load(std::memory_order_acquire);
  const Position synced = synced_.load(std::memory_order_acquire);
  return {done < last_rewind_ ? std::min(synced, rewind_limit_) : synced,
          done,
          false,
          parts_.checkpointer.fresh_end(),
          parts_.checkpointer.is_under_way(),
          parts_.checkpointer.is_log_stuck(),
          parts_.checkpointer.wants_fold(),
          steps_.load(std::memory_order_relaxed)};
}

void LogThread::run(const std::stop_token& stop) {
  try {
    place_thread("log", parts_.options.log_cores);
    const Idle idle = parts_.options.idle;
    Instant awake_until{}, next_mend{};
    while (!parts_.failure.happened()) {
      if (const Instant now = Clock::now(); now >= next_mend) {
        last_batch_.mend();
        next_mend = now + kMendInterval;
      }
      const bool is_stopping = stop.stop_requested();
      if (step()) {
        if (idle != Idle::sleep) awake_until = Clock::now() + kStayAwake;
      } else if (is_stopping) {
        return parts_.promise.seal(parts_.catalog.end());
      } else if (Clock::now() < awake_until) {
        std::this_thread::yield();  // Even with Idle::spin: its core may be shared.
      } else {
        work_.arm();
        if (wanted_.load() <= writer_.end() && !commands_.front() && !stop.stop_requested())
          work_.wait(kMendInterval);
        work_.disarm();
      }
    }
  } catch (const std::exception& error) {
    parts_.failure.record(error);
  }
}

LogThread::Next LogThread::next() {
  // Read before the queue: if that is then empty, no command was given before this position was.
  const Position wanted = wanted_.load(std::memory_order_acquire);
  const auto* command = commands_.front();
  Position target = command ? (*command)->after : wanted;
  if (commands_done_ < last_rewind_) target = std::min(target, rewind_limit_);
  return {target, command ? command->get() : nullptr};
}

void LogThread::stage(Position target) {
  writer_.stage(parts_.ring.range(writer_.end(), std::min(target, writer_.end() + parts_.ring.size())));
  taken_to_ = writer_.staged_end();
}

bool LogThread::stage_another(Position& target) {
  const std::lock_guard lock(ring_mutex_);
  target = next().target;
  if (target > writer_.end() && !parts_.checkpointer.log_limit().is_reached()) stage(target);
  steps_.fetch_add(1, std::memory_order_relaxed);  // The writing does not count towards an overdue sync.
  return writer_.is_staged();
}

// It writes for no longer than a sync takes. So slow syncs leave a disk a third of its bandwidth, and one
// that lacks bandwidth still confirms each batch.
bool LogThread::write_batches(Position target) {
  const Instant until = Clock::now() + sync_time_;
  const bool has_batch = writer_.is_staged();
  do {
    writer_.write_staged();
    parts_.checkpointer.log_limit().set_logged(writer_.footprint());
  } while (has_batch && writer_.end() < target && Clock::now() < until && stage_another(target));
  if (!has_batch) return false;
  const Instant written = Clock::now();
  writer_.sync();
  sync_time_ = Clock::now() - written;
  parts_.totals.syncs.fetch_add(1, std::memory_order_relaxed);
  return writer_.last_batch()->unsynced > 0;
}

bool LogThread::step() {
  const std::uint64_t backlog = std::max(wanted_.load(), writer_.end()) - writer_.end();
  if (sync_time_ > kSlowSync && backlog > wal::kMaxBatchBytes && writer_.should_grow_for(backlog))
    parts_.keeper.grow(writer_);
  std::unique_lock lock(ring_mutex_);
  const auto [target, command] = next();
  if (target <= writer_.end() && !command) return false;
  const Instant start = Clock::now();
  const Duration run_before = thread_time();
  LogLimit& log_limit = parts_.checkpointer.log_limit();
  // A command is never held: an election may be waiting for it.
  const bool is_held = target > writer_.end() && !command && log_limit.is_reached();
  if (target > writer_.end() && !is_held) stage(target);
  lock.unlock();

  if (is_held) {
    std::this_thread::sleep_for(kHoldInterval);
    const Duration held = Clock::now() - start;
    log_limit.note_held(held);
    parts_.options.duties->held.add(held);
    return true;
  }
  if (target > writer_.end()) {
    // A full disk may give no segment until a pause has been carried out.
    if (!writer_.is_staged() && !parts_.keeper.await_spare()) return false;
    const bool is_shared = write_batches(target);
    note_end();
    if (is_shared) save_end();
    synced_.store(writer_.end(), std::memory_order_release);
  } else {
    carry_out(*command);
    note_end();
    commands_.pop();
    synced_.store(writer_.end(), std::memory_order_release);
    commands_done_.fetch_add(1, std::memory_order_release);
  }
  parts_.progressed.ring();
  parts_.options.duties->writing.add(Clock::now() - start, thread_time() - run_before);
  return true;
}

void LogThread::note_end() {
  steps_.fetch_add(1, std::memory_order_relaxed);
  if (const auto& batch = writer_.last_batch()) last_batch_.note(*batch);
  parts_.promise.note(parts_.catalog.end(), parts_.checkpointer.is_demanded(), writer_.take_outgrown());
  promise_saves_.store(parts_.promise.saves(), std::memory_order_release);
}

void LogThread::save_end() {
  const wal::LogEnd end = parts_.catalog.end();
  if (parts_.promise.manifest().log == end) return;  // It has just been saved, for a new segment.
  const auto count_step = [&] { steps_.fetch_add(1, std::memory_order_relaxed); };
  try {
    last_batch_.save(writer_.last_batch().value(), count_step);
  } catch (const Error&) {
    count_step();
    parts_.promise.seal(end);  // Its room is reserved, so a full disk stops no log.
  }
}

void LogThread::carry_out(Command& command) {
  if (const auto* promise = std::get_if<log::Promise>(&command.action)) {
    parts_.promise.save(*promise);
  } else if (const auto* truncate = std::get_if<Truncate>(&command.action)) {
    require(truncate->is_rewind || truncate->end >= writer_.end(), "checkpoints wait for a cut of the disk");
    writer_.truncate(truncate->end);
    if (truncate->is_rewind) parts_.checkpointer.on_rewound();
  } else if (std::holds_alternative<Pause>(command.action)) {
    parts_.keeper.stop_waiting();
    parts_.checkpointer.start_afresh();
  } else if (const auto* remake = std::get_if<Remake>(&command.action)) {
    carry_out(*remake);
    parts_.checkpointer.on_rewound();
  } else {
    const Install install = std::move(std::get<Install>(command.action));
    const std::uint64_t first_segment = writer_.blank_segment().value_or(parts_.keeper.next_number());
    parts_.promise.note_origin(
        parts_.checkpointer.install(*install.snapshot, install.end, install.shared, first_segment));
    writer_.restart(install.end.position);
  }
}

void LogThread::carry_out(const Remake& remake) {
  const Position start = remake.start.position;
  for (const Custody::Step step : Custody::kRemakeSteps) {
    switch (step) {
      case Custody::Step::write_log:
        parts_.catalog.restart(remake.start);
        writer_.mark(start);
        while (writer_.end() < start + remake.records.size())
          writer_.append(Bytes(remake.records).subspan(writer_.end() - start));
        break;
      case Custody::Step::publish_promise:
        parts_.promise.save(remake.promise);
        parts_.promise.publish(parts_.folder);
        break;
      case Custody::Step::demand_checkpoint: parts_.checkpointer.demand(); break;
    }
  }
}

}  // namespace tidecast::disk
