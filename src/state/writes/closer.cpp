#include "writes/closer.hpp"

namespace tidecast::writes {

bool Closer::work() {
  const Latch::Stay stay = latch_.enter();
  return stay && (close_next() || fetch_next());
}

void Closer::expect(const Requests& requests, Result& result, std::uint64_t index) {
  Task& next = task(expected_);
  next.requests = &requests;
  next.result = &result;
  next.index = index;
  next.expected.store(++expected_, std::memory_order_release);
}

void Closer::hand(Run& run) {
  Task& next = task(handed_);
  next.run = &run;
  next.handed.store(++handed_, std::memory_order_release);
}

bool Closer::close_next() {
  const std::uint64_t closed = closed_.load(std::memory_order_relaxed);
  const Task& next = task(closed);
  if (has_met_damage_ || next.handed.load(std::memory_order_acquire) != closed + 1) return false;
  prefetch_lines(next.run, sizeof(Run));
  prefetch_lines<Intent::write>(next.result, sizeof(Result));
  next.run->log.fetch_for_close();
  const std::optional<Decided> decided = next.run->close();
  if (!decided) {
    has_met_damage_ = true;
    is_sound_ = false;
    return true;
  }
  next.result->post(next.index, *decided);
  closed_.store(closed + 1, std::memory_order_release);
  return true;
}

// The batch travels while it is decided, so that it waits little once it is.
bool Closer::fetch_next() {
  constexpr std::size_t kMostBytes = 16 * 1024;
  const std::uint64_t closed = closed_.load(std::memory_order_relaxed);
  const Task& next = task(closed);
  if (fetched_ > closed || next.expected.load(std::memory_order_acquire) != closed + 1) return false;
  fetched_ = closed + 1;
  const Draft::View& draft = next.requests->draft;
  for (const Bytes part :
       {next.requests->bytes.first(draft.head_size), std::as_bytes(draft.slots), std::as_bytes(draft.writes),
        std::as_bytes(draft.steps), Bytes(draft.bytes.first(draft.items_end)),
        Bytes(draft.bytes.subspan(draft.rest_start))})
    prefetch_lines(part.data(), std::min(part.size(), kMostBytes));
  return true;
}

std::size_t Closer::drain() {
  while (close_next()) continue;
  const std::uint64_t closed = closed_.exchange(handed_);
  for (std::uint64_t dropped = handed_; dropped-- > closed;) task(dropped).run->drop_outcomes();
  has_met_damage_ = false;
  return handed_ - closed;
}

}  // namespace tidecast::writes
