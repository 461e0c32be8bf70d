#include "disk/checkpointer.hpp"

#include "base/threads.hpp"

namespace tidecast::disk {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr std::uint64_t kLeastCarriedBytes = 8 << 20;
constexpr std::uint64_t kFitsInAScan = 64;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kLeastHoldReported = 100ms;

using Action = CheckpointCycle::Action;
using State = CheckpointCycle::State;

}  // namespace

Checkpointer::Checkpointer(const Options& options, const Folder& folder, Contents& contents,
                           snapshot::Feed& feed, Failure& failure, Totals& totals)
    : options_(options),
      folder_(folder),
      catalog_(contents.catalog),
      feed_(feed),
      failure_(failure),
      totals_(totals),
      stream_bytes_(contents.checkpoint.stream_bytes),
      kept_bytes_(totals.table_bytes.load()),
      log_limit_(std::max(options.checkpoint_after / 2, wal::kLeastSegmentBytes)),
      freer_(options.background_cores, failure),
      cycle_(options.voter, options.checkpoint_after),
      in_place_(contents.checkpoint),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Checkpointer::change(const std::function<void()>& apply) {
  const std::lock_guard lock(mutex_);
  apply();
  is_under_way_ = cycle_.is_under_way();
  if (!is_under_way_) has_scanned_ = false;
  if (cycle_.state() == State::idle) unfinished_bytes_ = 0;
  fresh_end_ = cycle_.resumable();
}

bool Checkpointer::receive(const std::function<void(const Sink&)>& receive, const std::stop_token& stop) {
  abandon();
  received_bytes_ = 0;
  is_receiving_ = true;
  is_snapshot_blocked_ = false;
  std::unique_ptr<CheckpointWriter> writer;
  const auto save = [&](const auto& work) {
    try {
      await_room(work, stop);
    } catch (const Error&) {
      if (!failure_.happened() || !failure_.is_mendable()) throw;
      writer.reset();
    }
  };
  const wal::Entry file = folder_.unfinished(fmt::format("checkpoint-{}", ++snapshots_begun_));
  save([&] { writer = std::make_unique<CheckpointWriter>(file); });
  receive([&](Bytes bytes) {
    if (writer) save([&] { writer->append(bytes); });
    received_bytes_ += bytes.size();
  });
  if (writer) save([&] { writer->finish(); });
  if (writer) save([&] { expect_room_after(*writer, totals_.loaded_bytes); });
  const std::lock_guard lock(received_mutex_);
  std::swap(received_, writer);
  return received_ != nullptr;
}

void Checkpointer::abandon() {
  is_receiving_ = false;
  change([&] { cycle_.cancel(); });
  std::unique_ptr<CheckpointWriter> unwanted;  // Its file is removed without the lock.
  const std::lock_guard lock(received_mutex_);
  std::swap(received_, unwanted);
}

std::unique_ptr<CheckpointWriter> Checkpointer::take_received() {
  const std::lock_guard lock(received_mutex_);
  require(received_ != nullptr, "an install follows a received snapshot");
  ++rewinds_due_;
  return std::move(received_);
}

void Checkpointer::demand() {
  change([&] {
    cycle_.demand();
    is_demanded_ = true;
  });
}

void Checkpointer::start_afresh() {
  change([&] {
    cycle_.on_paused();
    set_fresh({});
  });
}

void Checkpointer::set_fresh(Fresh fresh) {
  const std::lock_guard lock(received_mutex_);
  std::swap(fresh_, fresh);
}

Checkpointer::Fresh Checkpointer::take_fresh() {
  const std::lock_guard lock(received_mutex_);
  require(fresh_.file != nullptr, "a log resumes from a fresh checkpoint");
  ++rewinds_due_;
  return std::move(fresh_);
}

bool Checkpointer::has_its_label() {
  const std::lock_guard lock(mutex_);
  const CheckpointLabel found = read_checkpoint_label(folder_);
  return std::tie(found.stream_bytes, found.first_segment, found.end.position, found.omitted_bytes) ==
         std::tie(in_place_.stream_bytes, in_place_.first_segment, in_place_.end.position,
                  in_place_.omitted_bytes);
}

LogOrigin Checkpointer::install(CheckpointWriter& received, const log::Point& end, Position shared,
                                std::uint64_t first_segment) {
  LogOrigin origin;
  change([&] {
    publish(received, {.first_segment = first_segment,
                       .end = end,
                       .retained = catalog_.parts_before(shared),
                       .installs = in_place_.installs + 1});
    origin = in_place_.origin();
    catalog_.restart(end, shared);
    cycle_.on_installed();
    set_fresh({});
    --rewinds_due_;
  });
  return origin;
}

void Checkpointer::publish(CheckpointWriter& writer, const CheckpointLabel& label) {
  std::optional<wal::File> replaced;  // Held open, so that the rename over it frees nothing.
  if (stream_bytes_ > 0) replaced.emplace(folder_.checkpoint(), wal::File::Mode::update);
  writer.publish(folder_.checkpoint(), label);
  if (replaced) freer_.add(std::move(*replaced));
  in_place_ = label;
  stream_bytes_ = in_place_.stream_bytes = writer.stream_bytes();
  is_demanded_ = false;
  is_room_short_ = is_hopeless_ = wants_fold_ = is_receiving_ = false;
  fold_bytes_ = 0;
}

void Checkpointer::publish_own(CheckpointWriter& writer) try {
  publish(writer, label_.with_log_of(in_place_));
  catalog_.note_checkpoint(label_.log_start());
  logged_before_ = logged_at_start_;
  ++totals_.checkpoints;
} catch (const wal::Blocked& error) {
  options_.warn(fmt::format("a checkpoint was given up: {}", error.what()));
  not_before_ = Clock::now() + kRetryInterval;
  if (is_demanded_) cycle_.demand();
}

void Checkpointer::run(const std::stop_token& stop) {
  try {
    place_thread("checkpoint", options_.background_cores);
    lower_priority();
    while (!stop.stop_requested() && !failure_.happened()) {
      if (Clock::now() < not_before_ || advance() != State::scanning) {
        const std::uint64_t logged = catalog_.summary().since_checkpoint;
        log_limit_.release(options_.checkpoint_after - std::min(options_.checkpoint_after, logged));
        std::this_thread::sleep_for(kPollInterval);
        continue;
      }
      logged_at_start_ = catalog_.summary().end;
      table_at_start_ = totals_.table_bytes.load();
      log_limit_.take_held();
      Pace pace = make_pace();
      write(pace, stop);
      while (!stop.stop_requested() && !failure_.happened() && advance() == State::written)
        pace.wait_for_others();
    }
  } catch (const std::exception& error) {
    failure_.record(error);
  }
}

Pace Checkpointer::make_pace() {
  const std::uint64_t room = log_room_bytes().value_or(UINT64_MAX);
  return {log_limit_, std::min(options_.checkpoint_after / 2, std::max(room / 2, wal::kLeastSegmentBytes)),
          cycle_.scope().is_urgent ? Pace::Speed::full : Pace::Speed::quiet};
}

// With little room the log is spread over the whole scan, or it would stop dead for the rest of it.
void Checkpointer::fit(Pace& pace) {
  const std::uint64_t bytes = state_bytes();
  pace.fit(log_room_bytes().value_or(UINT64_MAX), bytes - std::min(bytes, file_->stream_bytes()));
}

State Checkpointer::advance() {
  std::unique_ptr<CheckpointWriter> unwanted;  // Its file is removed without the lock.
  State state{};
  change([&] {
    // First, so that the rest is read after any rewind that it leaves out.
    const bool is_rewinding = rewinds_due_ > 0;
    const auto log = catalog_.summary();
    const CheckpointCycle::Facts facts{.start = log.checkpoint,
                                       .synced = log.end,
                                       .acknowledged = {acknowledged_},
                                       .log_bytes = log.since_checkpoint,
                                       .log_writes = log.writes_since_checkpoint,
                                       .last_bytes = stream_bytes_,
                                       .table_bytes = totals_.table_bytes,
                                       .is_rewinding = is_rewinding,
                                       .is_room_short = is_room_short_,
                                       .is_log_stuck = is_log_stuck()};
    switch (cycle_.poll(Clock::now(), facts)) {
      case Action::publish: publish_own(*std::exchange(file_, {})); break;
      case Action::offer: set_fresh({std::move(file_), label_.end}); break;
      case Action::give_up:
        unwanted = std::move(file_);
        options_.warn("a checkpoint was given up: its node is reloading, or is pausing or cutting its log");
        break;
      case Action::none: break;
    }
    state = cycle_.state();
  });
  return state;
}

void Checkpointer::write(Pace& pace, const std::stop_token& stop) {
  has_carried_ = false;
  try {
    on_own_file([&] {
      file_ = std::make_unique<CheckpointWriter>(folder_.unfinished("checkpoint"), table_at_start_);
    });
    const auto scope = cycle_.scope();
    snapshot::SnapshotWriter snapshot(feed_, scope.least_start, snapshot::kChunkBytes, scope.records,
                                      snapshot::Purpose::checkpoint);
    if (!scan(snapshot, pace, stop)) return;
    label_ = CheckpointLabel::of_scan(snapshot.start(), snapshot.end());
    on_own_file([&] { file_->finish(); });
    if (has_carried_) expect_room_after(*file_, totals_.table_bytes);
  } catch (const Error& error) {
    // An error of the disk has been recorded, and ends the node.
    if (!failure_.happened()) options_.warn(fmt::format("a checkpoint was given up: {}", error.what()));
    if (dynamic_cast<const wal::Blocked*>(&error) || dynamic_cast<const wal::Missing*>(&error))
      not_before_ = Clock::now() + kRetryInterval;
    change([&] { cycle_.on_failed(); });
    file_.reset();  // Only now, or its room would count twice.
    if (dynamic_cast<const wal::Blocked*>(&error) && room_bytes() < 0) on_no_room();
    return;
  }
  if (const Duration held = log_limit_.take_held(); held >= kLeastHoldReported)
    options_.warn(fmt::format("the log waited {} ms in all for a checkpoint to keep up", held / 1ms));
  change([&] { cycle_.on_written(label_.end.position); });
}

void Checkpointer::on_own_file(const std::function<void()>& work) {
  try {
    work();
  } catch (const wal::Blocked&) {
    throw;
  } catch (const wal::Missing&) {
    throw;
  } catch (const std::exception& error) {
    failure_.record(error);
    throw;
  }
}

std::uint64_t Checkpointer::most_carried_bytes() const {
  const std::uint64_t allowed =
      totals_.retained_bytes + 2 * options_.checkpoint_after + 3 * totals_.table_bytes;
  const std::uint64_t taken = catalog_.summary().file_bytes + stream_bytes_;
  // A folder that is left from a larger table is over that size, and only this checkpoint can shrink it.
  return std::max({allowed - std::min(allowed, taken), totals_.table_bytes.load(), kLeastCarriedBytes});
}

bool Checkpointer::scan(snapshot::SnapshotWriter& snapshot, Pace& pace, const std::stop_token& stop) {
  using Step = snapshot::SnapshotWriter::Step;
  const std::uint64_t most_carried = most_carried_bytes();
  const std::uint64_t freed = freer_.freed_bytes();
  const Sink sink = [&](Bytes bytes) {
    has_carried_ = snapshot.record_bytes() > 0;
    // Nothing slows the writes meanwhile, so on a disk that is about as fast as they are it would never end.
    if (snapshot.record_bytes() > most_carried) throw wal::Blocked("the disk is too slow for these writes");
    // Freeing keeps ahead of writing, so a third checkpoint adds nothing to the space taken.
    const std::uint64_t taken = std::max(file_->reserved_bytes(), file_->stream_bytes() + bytes.size());
    freer_.hurry(freed + 2 * taken, freed + taken);
    on_own_file([&] { file_->append(bytes); });
    unfinished_bytes_ = file_->reserved_bytes();
  };
  for (std::uint64_t next_fit = 0; is_under_way_ && !stop.stop_requested();) {
    const std::uint64_t before = file_->stream_bytes();
    if (before >= next_fit) {
      fit(pace);
      next_fit = before + state_bytes() / kFitsInAScan;
    }
    if (is_room_short_) pace.hurry();
    const Step step = snapshot.step(sink);
    has_scanned_ = snapshot.has_scanned();
    if (step == Step::done) return true;
    if (step == Step::waiting) {
      pace.wait_for_feed();
      continue;
    }
    pace.on_step(file_->stream_bytes() - before, stop);
  }
  return false;
}

}  // namespace tidecast::disk
