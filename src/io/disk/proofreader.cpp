#include "disk/proofreader.hpp"

#include <map>

#include "base/threads.hpp"
#include "disk/checkpoint_file.hpp"
#include "disk/promise_file.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::disk {
namespace {

// About 32 MB/s, in reads that are small enough for a sync of the log to queue behind.
constexpr std::uint64_t kStepBytes = 512 * 1024;
constexpr Duration kStepTime = 16ms;
// It reads for about a tenth of the time. A round is measured in steps, so that a stall is not multiplied.
constexpr int kRestPerRound = 9;
constexpr Duration kRestStep = 200ms;
constexpr int kOldSegmentsPerRound = 16;
// Opening a segment is paced like reading this much.
constexpr std::uint64_t kOpeningBytes = 32 * 1024;

wal::Damage damage_at(const wal::SegmentReader& reader, std::uint64_t offset) {
  return {reader.path(), fmt::format("the batch at byte {} is not valid", offset)};
}

}  // namespace

Proofreader::Proofreader(const Options& options, const Folder& folder, const wal::Catalog& catalog,
                         const LogThread& log, Failure& failure)
    : options_(options),
      folder_(folder),
      catalog_(catalog),
      log_(log),
      failure_(failure),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Proofreader::run(const std::stop_token& stop) {
  stop_ = stop;
  try {
    place_thread("proofreader", options_.background_cores);
    // A start with a kept table has read next to nothing.
    for (Duration rest = options_.kept ? Duration{} : options_.proofread_rest;;) {
      for (const Instant end = Clock::now() + rest; !is_hurried_.exchange(false) && Clock::now() < end;)
        pause(std::min(rest, kRestStep));
      round_steps_ = 0;
      try {
        proofread(folder_.promise(), [&](const wal::Entry& file) { read_promise(file); });
        read_checkpoint();
        read_segments();
      } catch (const wal::Blocked&) {  // NOLINT(bugprone-empty-catch): the next round tries again.
      }
      rest = std::max(options_.proofread_rest, kRestPerRound * round_steps_ * kStepTime);
    }
  } catch (const Stopped&) {  // NOLINT(bugprone-empty-catch)
  } catch (const std::exception& error) {
    failure_.record(error);
  }
}

// A start would pass a last save that has used up its parity, or that has gone without a trace.
void Proofreader::read_promise(const wal::Entry& file) const {
  const std::uint64_t saves = log_.promise_saves();
  // A save can tear the last one under a read, but only once another has replaced the one before.
  for (int read = 0; read < 2; ++read) {
    const PromiseFile found(file, wal::File::Mode::read);
    if (found.saves() > saves || (found.saves() == saves && !found.has_bad_block())) return;
  }
  throw wal::Damage(file, "its last save is not valid");
}

void Proofreader::read_checkpoint() {
  if (!folder_.directory().watches(folder_.checkpoint().name())) return;
  const wal::File file(folder_.checkpoint(), wal::File::Mode::read);
  const Mapping memory = wal::aligned_memory(kStepBytes);
  std::uint64_t offset = 0;
  Bytes chunk;
  const Source source = [&](MutableBytes to) {
    while (!to.empty()) {
      if (chunk.empty()) {
        if (offset >= file.size()) fail("it is cut short");
        const MutableBytes next{memory.data(), std::min(kStepBytes, file.size() - offset)};
        file.read(offset, next);
        offset += next.size();
        pace(next.size());
        chunk = next;
      }
      const std::size_t size = std::min(to.size(), chunk.size());
      std::memcpy(to.data(), chunk.data(), size);
      to = to.subspan(size);
      chunk = chunk.subspan(size);
    }
  };
  try {
    read_checkpoint_label(file);
    offset = checkpoint_stream_offset(file);
    snapshot::read_preamble(source);
    snapshot::check(source);
  } catch (const Error& error) {
    if (file.is_removed()) return;  // It was replaced, and is being freed.
    if (dynamic_cast<const wal::Damage*>(&error)) throw;
    throw wal::Damage(file.path(), error.what());
  }
}

// A start opens every segment, reads the log since the checkpoint, and searches the spares and the log's
// unwritten end for batches. The rest of the older segments, which only readers of the log need, is read in
// turns.
void Proofreader::read_segments() {
  std::map<std::uint64_t, std::optional<wal::Place>> segments;
  const Position checkpoint = catalog_.summary().checkpoint;
  std::uint64_t first_needed = catalog_.end().segment;
  for (const wal::Place& place : catalog_.places()) {
    segments[place.segment.number] = place;
    if (place.end > checkpoint) first_needed = std::min(first_needed, place.segment.number);
  }
  for (const std::string& name : folder_.directory().names()) {
    if (const auto number = wal::segment_number(name)) segments.try_emplace(*number);
  }
  if (next_old_ >= first_needed) next_old_ = 0;
  int turns = kOldSegmentsPerRound;
  for (const auto& [number, place] : segments) {
    const bool has_turn = number < first_needed && number >= next_old_ && turns > 0;
    proofread(wal::segment_path(folder_.directory(), number), [&](const wal::Entry& file) {
      wal::SegmentReader reader(file);
      if (place && !reader.header_at(wal::kBlock)) throw damage_at(reader, wal::kBlock);
      if (number < first_needed && !has_turn) return pace(kOpeningBytes);
      const std::uint64_t end = place ? read_batches(reader, *place) : wal::kBlock;
      // A start takes noise here for a damaged batch. One that is being written may look so for a moment.
      if (wal::SegmentReader(file).is_damaged_at(end)) {
        pause(kRestStep);
        if (wal::SegmentReader(file).is_damaged_at(end)) throw damage_at(reader, end);
      }
      if (!place || !place->segment.is_tail_freed) read_unused(file, end);
    });
    if (has_turn) {
      --turns;
      next_old_ = number + 1;
    }
  }
}

// What lies beyond its part of the log may be torn.
std::uint64_t Proofreader::read_batches(wal::SegmentReader& reader, const wal::Place& place) {
  reader.set_settled(place.segment.used);
  std::uint64_t offset = wal::kBlock;
  for (Position reached = place.segment.start; reached < place.end;) {
    const auto batch = reader.header_at(offset);
    if (!batch || !reader.records_of(*batch) || reader.has_bad_block()) throw damage_at(reader, offset);
    reached = batch->end();
    pace(batch->next_offset() - offset);
    offset = batch->next_offset();
  }
  return offset;
}

void Proofreader::read_unused(const wal::Entry& entry, std::uint64_t from) {
  const wal::File file(entry, wal::File::Mode::read);
  const Mapping memory = wal::aligned_memory(kStepBytes);
  for (const std::uint64_t size = file.size(); from < size; from += kStepBytes) {
    const MutableBytes step{memory.data(), std::min(kStepBytes, size - from)};
    file.read(from, step);
    pace(step.size());
  }
}

void Proofreader::proofread(const wal::Entry& file, const std::function<void(const wal::Entry&)>& read) const
    try {
  if (folder_.directory().watches(file.name())) wal::read_or_report_damage(file, [&] { read(file); });
} catch (const wal::Blocked&) {
  throw;
} catch (const Error&) {
  // A segment loses its name before it is freed or reused. The Custodian finds any other loss.
  if (folder_.holds(file)) throw;
}

void Proofreader::pace(std::uint64_t bytes_read) {
  for (unpaced_bytes_ += bytes_read; unpaced_bytes_ >= kStepBytes; unpaced_bytes_ -= kStepBytes) {
    ++round_steps_;
    pause(kStepTime);
  }
}

void Proofreader::pause(Duration time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_, time, [] { return false; });
  if (stop_.stop_requested() || failure_.happened()) throw Stopped{};
}

}  // namespace tidecast::disk
