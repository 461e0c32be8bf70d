#include "disk/checkpointer.hpp"

#include "base/threads.hpp"

namespace tidecast::disk {
namespace {

constexpr Duration kPollInterval = 10ms;
// Replaying even the smallest write misses the cache, and takes as long as loading this much of a checkpoint.
constexpr std::uint64_t kLeastWriteCost = 200;

// Freeing goes twice as fast as writing, so a third checkpoint adds nothing to the space taken.
constexpr std::uint64_t kWrittenPerFreeingStep = 2 << 20;
constexpr Duration kLeastHoldReported = 100ms;
constexpr std::string_view kStopped = "its node is stopping or reloading, or is pausing or cutting its log";

}  // namespace

Checkpointer::Checkpointer(const Options& options, const Folder& folder, Contents& contents,
                           snapshot::Feed& feed, Failure& failure)
    : options_(options),
      folder_(folder),
      catalog_(contents.catalog),
      feed_(feed),
      failure_(failure),
      stream_bytes_(contents.checkpoint.stream_bytes),
      first_segment_(contents.checkpoint.first_segment),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Checkpointer::receive(const std::function<void(const Sink&)>& receive) {
  abandon();
  std::unique_ptr<CheckpointWriter> writer;
  const auto path = folder_.unfinished(fmt::format("checkpoint-{}", ++snapshots_begun_));
  failure_.watch([&] { writer = std::make_unique<CheckpointWriter>(path); });
  receive([&](Bytes bytes) { failure_.watch([&] { writer->append(bytes); }); });
  failure_.watch([&] { writer->finish(); });
  const std::lock_guard lock(received_mutex_);
  std::swap(received_, writer);
}

void Checkpointer::abandon() {
  cancel();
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

void Checkpointer::start_afresh() {
  const std::lock_guard lock(mutex_);
  attempt_.request_stop();
  set_fresh({});
  wants_fresh_ = true;
}

void Checkpointer::set_fresh(Fresh fresh) {
  const std::lock_guard lock(received_mutex_);
  std::swap(fresh_, fresh);
  fresh_end_ = fresh_.end.position;
}

Checkpointer::Fresh Checkpointer::take_fresh() {
  const std::lock_guard lock(received_mutex_);
  require(fresh_.file != nullptr, "a log resumes from a fresh checkpoint");
  ++rewinds_due_;
  return std::move(fresh_);
}

void Checkpointer::check_file() {
  const std::lock_guard lock(mutex_);
  if (stream_bytes_ == 0) return;
  std::error_code ignored;  // The size is then -1.
  if (std::filesystem::file_size(folder_.checkpoint(), ignored) !=
      wal::kBlock + wal::whole_blocks(stream_bytes_))
    throw wal::Missing(fmt::format("{} was removed or replaced", folder_.checkpoint().string()));
}

void Checkpointer::cancel() {
  const std::lock_guard lock(mutex_);
  attempt_.request_stop();
}

void Checkpointer::install(CheckpointWriter& received, const log::Point& end, std::uint64_t first_segment) {
  const std::lock_guard lock(mutex_);
  publish(received, {.first_segment = first_segment, .end = end});
  catalog_.restart(end);
  attempt_.request_stop();
  wants_fresh_ = false;
  set_fresh({});
  --rewinds_due_;
}

void Checkpointer::publish(CheckpointWriter& writer, const CheckpointLabel& label) {
  if (stream_bytes_ > 0) replaced_.emplace_back(folder_.checkpoint(), wal::File::Mode::update);
  writer.publish(folder_.checkpoint(), label);
  first_segment_ = label.first_segment;
  stream_bytes_ = writer.stream_bytes();
  is_demanded_ = false;
}

void Checkpointer::run(const std::stop_token& stop) {
  try {
    place_thread("checkpoint", options_.background_cores);
    while (!stop.stop_requested() && !failure_.happened()) {
      if (auto source = begin_attempt()) {
        const std::stop_callback forward(stop, [&] { source->request_stop(); });
        is_under_way_ = true;
        attempt(source->get_token(), wants_fresh_);
        is_under_way_ = false;
      } else {
        free_some();
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  } catch (const std::exception& error) {
    failure_.record(error);
  }
}

void Checkpointer::free_some() {
  while (!freeing_ || !freeing_->shrink_if_removed()) {
    freeing_.reset();
    const std::lock_guard lock(mutex_);
    if (replaced_.empty()) return;
    freeing_ = std::move(replaced_.back());
    replaced_.pop_back();
  }
}

// As much as the last checkpoint, and enough that the new one saves a ninth of what a start reads. So none is
// taken while the log only fills the table, as in an import: it would write the same bytes again.
std::uint64_t Checkpointer::worthwhile_bytes() const {
  const std::uint64_t last = stream_bytes_;
  return std::max(2 * last, table_bytes_ * 9 / 8) - last;
}

std::optional<std::stop_source> Checkpointer::begin_attempt() {
  const std::lock_guard lock(mutex_);
  const auto log = catalog_.summary();
  const std::uint64_t replay_cost =
      std::max(log.since_checkpoint, log.writes_since_checkpoint * kLeastWriteCost);
  const bool is_due = log.since_checkpoint >= options_.checkpoint_after && replay_cost >= worthwhile_bytes();
  const bool is_wanted = wants_fresh_ ? fresh_end() == Position{}
                                      : is_demanded_ || (is_due && acknowledged_ > log.checkpoint.value);
  if (rewinds_due_ > 0 || !is_wanted) return std::nullopt;
  attempt_ = {};
  return attempt_;
}

void Checkpointer::attempt(const std::stop_token& stop, bool is_fresh) {
  const bool is_urgent = is_fresh || is_demanded_;
  Pace pace(log_limit_, options_.checkpoint_after, is_urgent ? Pace::Speed::full : Pace::Speed::quiet);
  auto writer = std::make_unique<CheckpointWriter>(folder_.unfinished("checkpoint"));
  CheckpointWriter& file = *writer;
  CheckpointLabel label{.has_log = 1};
  const Position last = catalog_.summary().checkpoint;
  try {
    snapshot::SnapshotWriter snapshot(feed_, is_urgent ? last : last.next(), snapshot::kChunkBytes,
                                      is_fresh ? snapshot::Records::carried : snapshot::Records::omitted);
    scan(snapshot, file, pace, stop);
    label.end = snapshot.end();
    label.omitted_bytes = label.end.position - snapshot.start().position;
    label.omitted_numbers = label.end.sequence - snapshot.start().sequence;
  } catch (const Error& error) {
    // An error of the disk has been recorded, and ends the node.
    if (!failure_.happened()) options_.warn(fmt::format("a checkpoint was given up: {}", error.what()));
    return;
  }
  if (const Duration held = log_limit_.take_held(); held >= kLeastHoldReported)
    options_.warn(fmt::format("the log waited {} ms in all for a checkpoint to keep up", held / 1ms));
  file.finish();

  for (; !failure_.happened(); pace.wait_for_others()) {
    const std::lock_guard lock(mutex_);
    if (stop.stop_requested()) return options_.warn(fmt::format("a checkpoint was given up: {}", kStopped));
    if (rewinds_due_ > 0) continue;
    if (is_fresh) return set_fresh({std::move(writer), label.end});
    const auto log = catalog_.summary();
    // The acknowledgement may itself be waiting for a demanded checkpoint. A peer's snapshot has none either.
    if (log.end < label.end.position || (!is_demanded_ && acknowledged_ < label.end.position.value)) continue;
    label.first_segment = first_segment_;
    publish(file, label);
    catalog_.note_checkpoint(label.log_start());
    ++taken_;
    return;
  }
}

void Checkpointer::scan(snapshot::SnapshotWriter& snapshot, CheckpointWriter& file, Pace& pace,
                        const std::stop_token& stop) {
  using Step = snapshot::SnapshotWriter::Step;
  const Sink sink = [&](Bytes bytes) { failure_.watch([&] { file.append(bytes); }); };
  for (std::uint64_t next_freeing = 0; !stop.stop_requested();) {
    const std::uint64_t before = file.stream_bytes();
    const Step step = snapshot.step(sink);
    if (step == Step::done) return;
    if (step == Step::waiting) {
      pace.wait_for_others();
      continue;
    }
    pace.on_step(file.stream_bytes() - before, stop);
    for (; next_freeing < file.stream_bytes(); next_freeing += kWrittenPerFreeingStep)
      failure_.watch([&] { free_some(); });
  }
  fail("{}", kStopped);
}

}  // namespace tidecast::disk
