#include "writes/sequencer_queue.hpp"

#include "base/error.hpp"
#include "base/prefetch.hpp"

namespace tidecast::writes {
namespace {

constexpr std::size_t kChunkBytes = 64 * 1024;

// What one look ahead fetches for this many bytes of requests still fits the nearest cache.
constexpr std::size_t kAheadBytes = 8 * 1024;
constexpr std::size_t kAheadBatches = 32;

}  // namespace

// Taking or leaving the lock waits for all earlier stores, so it is done once for several batches.
std::size_t SequencerQueue::work(Thread thread) {
  if (!job(next_.load(std::memory_order_relaxed))) return 0;
  const std::lock_guard lock(mutex_);
  const std::uint64_t first = next_.load(std::memory_order_relaxed);
  if (first >= fetched_) look_ahead(first);
  std::uint64_t index = first;
  for (Decided decided; index < fetched_ && decide(jobs_[index % kSlots], thread, decided); ++index) {
    Result& result = results_[index % kSlots];
    result.decided = decided;
    result.turn.store(index + 1, std::memory_order_release);
  }
  next_.store(index, std::memory_order_relaxed);
  return index - first;
}

// Other cores last used the inputs and the outputs, and a store that waits for its line holds up all later
// ones.
void SequencerQueue::look_ahead(std::uint64_t first) {
  std::array<Requests, kAheadBatches> batches;
  std::size_t count = 0, bytes = 0;
  for (; count < kAheadBatches && bytes < kAheadBytes; ++count) {
    const Job* waiting = job(first + count);
    if (!waiting) break;
    batches[count] = waiting->requests;
    bytes += waiting->requests.bytes.size();
    prefetch_lines(waiting->requests.bytes.data(), std::min(waiting->requests.bytes.size(), kAheadBytes));
    if (waiting->requests.seen)
      prefetch_lines(waiting->requests.seen, std::min(waiting->requests.bytes.size(), kAheadBytes) / 6);
    __builtin_prefetch(waiting->outcomes, 1);
    __builtin_prefetch(&results_[(first + count) % kSlots], 1);
  }
  fetched_ = first + count;
  sequencer_.look_ahead({batches.data(), count});
  for (std::uint64_t index = first; index < fetched_; ++index) {
    const Job& waiting = jobs_[index % kSlots];
    // An outcome takes under a quarter of the bytes of a usual request, and its changes half.
    prefetch_lines<Intent::write>(
        waiting.outcomes->data(),
        std::min(waiting.outcomes->capacity() * sizeof(Outcome), waiting.requests.bytes.size() / 4));
  }
  if (!chunks_.empty())
    prefetch_lines<Intent::write>(chunks_.back().bytes.data() + chunks_.back().used,
                                  std::min(bytes, kAheadBytes) / 2 + count * kCacheLine);
}

// Other threads previewed the batches that follow at about the same time as this one, or a little earlier.
Sequence SequencerQueue::oldest_preview(const Job& next) {
  if (!next.requests.seen) return next.applied;
  const Sequence seen_at = next.requests.seen_at;
  return std::min(seen_at, std::exchange(previewed_[previews_++ % previewed_.size()], seen_at));
}

bool SequencerQueue::decide(const Job& next, Thread thread, Decided& decided) {
  if (interrupted_) return false;
  sequencer_.retire(next.applied, oldest_preview(next));
  if (sequencer_.is_backed_up()) sequencer_.retire();
  if (sequencer_.is_backed_up()) return false;
  sequencer_.set_capacity(next.capacity);
  Chunk& chunk = chunk_for(Sequencer::most_written(next.requests.bytes));
  const MutableBytes out = std::span(chunk.bytes).subspan(chunk.used);
  try {
    const Sequencer::Result result = thread == Thread::writer
                                         ? sequencer_.run(next.requests, out, *next.outcomes)
                                         : sequencer_.run_beside_writer(next.requests, out, *next.outcomes);
    decided = {out.first(result.written), result.numbers};
  } catch (const TableReader::Interrupted&) {
    interrupted_ = true;
    return false;
  }
  // The writer reads this batch's last line while the next batch is written.
  chunk.used = std::min(round_up(chunk.used + decided.changes.size(), kCacheLine), chunk.bytes.size());
  chunk.last = sequencer_.last();
  return true;
}

SequencerQueue::Chunk& SequencerQueue::chunk_for(std::size_t bytes) {
  if (!chunks_.empty() && chunks_.back().used + bytes <= chunks_.back().bytes.size()) return chunks_.back();
  for (; !chunks_.empty() && chunks_.front().last <= sequencer_.retired(); chunks_.pop_front())
    if (chunks_.front().bytes.size() == kChunkBytes) spare_.push_back(std::move(chunks_.front().bytes));
  Chunk& chunk = chunks_.emplace_back();
  if (bytes <= kChunkBytes && !spare_.empty()) {
    chunk.bytes = std::move(spare_.back());
    spare_.pop_back();
  }
  chunk.bytes.resize(std::max(bytes, kChunkBytes));
  return chunk;
}

void SequencerQueue::stop() {
  sequencer_.interrupt(true);
  {
    const std::lock_guard lock(mutex_);
    next_.store(pushed_, std::memory_order_relaxed);
    sequencer_.interrupt(false);
  }
  popped_ = seen_decided_ = pushed_;
  queued_bytes_ = 0;
}

void SequencerQueue::reset() {
  require(empty(), "the sequencer is reset between batches");
  const std::lock_guard lock(mutex_);
  sequencer_.reset();
  interrupted_ = false;
  for (Chunk& chunk : chunks_) chunk.last = {};
}

void SequencerQueue::push(const Requests& requests, std::vector<Outcome>& outcomes, std::uint64_t capacity) {
  require(has_room(requests.bytes), "the sequencer's queue is bounded");
  Job& slot = jobs_[pushed_ % kSlots];
  slot.requests = requests;
  slot.outcomes = &outcomes;
  slot.capacity = capacity;
  slot.applied = table_.applied();
  slot.turn.store(++pushed_, std::memory_order_release);
  __builtin_prefetch(&jobs_[(pushed_ + 4) % kSlots], 1);  // The sequencer has it, from its last lap.
  queued_bytes_ += Sequencer::most_written(requests.bytes);
}

const SequencerQueue::Decided* SequencerQueue::front() {
  if (popped_ == seen_decided_) {
    // Misses overlap if they are taken together.
    for (std::size_t bytes = 0; seen_decided_ < pushed_ && bytes < kAheadBytes; ++seen_decided_) {
      const Result& result = results_[seen_decided_ % kSlots];
      if (result.turn.load(std::memory_order_acquire) != seen_decided_ + 1) break;
      bytes += result.decided.changes.size();
      prefetch_lines(result.decided.changes.data(), std::min(result.decided.changes.size(), kAheadBytes));
    }
  }
  return popped_ == seen_decided_ ? nullptr : &results_[popped_ % kSlots].decided;
}

void SequencerQueue::pop() {
  queued_bytes_ -= Sequencer::most_written(jobs_[popped_++ % kSlots].requests.bytes);
}

}  // namespace tidecast::writes
