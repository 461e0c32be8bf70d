#include "writes/sequencer_queue.hpp"

#include "base/error.hpp"

namespace tidecast::writes {
namespace {

constexpr std::size_t kChunkBytes = 64 * 1024;

// The processor has room for about this many bytes of misses at once.
void prefetch_start(Bytes bytes) {
  for (std::size_t at = 0; at < std::min<std::size_t>(bytes.size(), 2048); at += kCacheLine)
    __builtin_prefetch(&bytes[at]);
}

}  // namespace

bool SequencerQueue::work(Thread thread) {
  if (!job(next_.load(std::memory_order_relaxed))) return false;
  const std::lock_guard lock(mutex_);
  const std::uint64_t index = next_.load(std::memory_order_relaxed);
  const Job* next = job(index);
  if (!next) return false;
  __builtin_prefetch(next->outcomes, 1);
  __builtin_prefetch(&jobs_[(index + 2) % kSlots]);
  if (const Job* after = job(index + 1)) prefetch_start(after->requests);

  Decided decided;
  if (!decide(*next, thread, decided)) return false;
  Result& result = results_[index % kSlots];
  result.decided = decided;
  result.turn.store(index + 1, std::memory_order_release);
  next_.store(index + 1, std::memory_order_relaxed);
  return true;
}

bool SequencerQueue::decide(const Job& next, Thread thread, Decided& decided) {
  if (interrupted_) return false;
  sequencer_.retire(next.applied);
  if (sequencer_.is_backed_up()) sequencer_.retire();
  if (sequencer_.is_backed_up()) return false;
  sequencer_.set_capacity(next.capacity);
  Chunk& chunk = chunk_for(Sequencer::most_written(next.requests));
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
  popped_ = pushed_;
  queued_bytes_ = 0;
}

void SequencerQueue::reset() {
  require(empty(), "the sequencer is reset between batches");
  const std::lock_guard lock(mutex_);
  sequencer_.reset();
  interrupted_ = false;
  for (Chunk& chunk : chunks_) chunk.last = {};
}

void SequencerQueue::push(Bytes requests, std::vector<Outcome>& outcomes, std::uint64_t capacity) {
  require(has_room(requests), "the sequencer's queue is bounded");
  Job& slot = jobs_[pushed_ % kSlots];
  slot.requests = requests;
  slot.outcomes = &outcomes;
  slot.capacity = capacity;
  slot.applied = table_.applied();
  slot.turn.store(++pushed_, std::memory_order_release);
  queued_bytes_ += Sequencer::most_written(requests);
}

const SequencerQueue::Decided* SequencerQueue::front() const {
  const Result& result = results_[popped_ % kSlots];
  if (empty() || result.turn.load(std::memory_order_acquire) != popped_ + 1) return nullptr;
  __builtin_prefetch(&results_[(popped_ + 1) % kSlots]);
  return &result.decided;
}

void SequencerQueue::pop() { queued_bytes_ -= Sequencer::most_written(jobs_[popped_++ % kSlots].requests); }

}  // namespace tidecast::writes
