#include "link/send_queue.hpp"

#include "base/error.hpp"
#include "base/prefetch.hpp"

namespace tidecast::link {
namespace {

// A call's slots are free only once it returns, and a long call would look like a stall.
constexpr std::size_t kFramesPerCall = 8;

}  // namespace

SendQueue::SendQueue(std::size_t helpers, std::size_t frame_bytes, Outlet& outlet)
    : outlet_(outlet), helpers_(helpers) {
  for (Slot& slot : slots_) slot.frame.resize(frame_bytes);
}

void SendQueue::OwnSealer::seal(const Slot& slot, MutableBytes out) {
  if (secrets != slot.secrets) [[unlikely]]
    sealer.emplace(*(secrets = slot.secrets));
  // Another core wrote them, and the cipher would wait for each line in turn.
  prefetch_lines(slot.letter.tail.data(), slot.letter.tail.size());
  sealer->seal(slot.letter, out);
}

bool SendQueue::work(std::size_t helper) {
  Helper& own = helpers_[helper];
  const std::uint64_t era = era_.load(std::memory_order_acquire);
  if (era % 2 == 1) return helper == 0 ? send_sealed(era) : seal_next(own);
  if (own.seen_era.load(std::memory_order_relaxed) != era) own.seen_era.store(era, std::memory_order_release);
  return false;
}

bool SendQueue::seal_next(Helper& helper) {
  const std::uint64_t index = helper.next.load(std::memory_order_relaxed);
  if (index >= offered_.load(std::memory_order_acquire)) return false;
  if (Slot& slot = slots_[index % kSlots]; slot.is_lent) helper.sealer.seal(slot, slot.frame);
  helper.next.store(index + helpers_.size() - 1, std::memory_order_release);
  return true;
}

bool SendQueue::send_sealed(std::uint64_t era) {
  const std::uint64_t first = sent_.load(std::memory_order_relaxed);
  const std::uint64_t offered = offered_.load(std::memory_order_acquire);
  std::uint64_t sealed = offered;
  for (std::size_t sealer = 1; sealer < helpers_.size(); sealer++)
    sealed = std::min(sealed, helpers_[sealer].next.load(std::memory_order_acquire));
  if (sealed == first) return false;

  const std::unique_lock lock(calling_, std::try_to_lock);
  if (!lock || era_.load() != era) return false;
  std::array<Bytes, kFramesPerCall> frames;
  const std::size_t count = std::min(sealed - first, kFramesPerCall);
  for (std::size_t at = 0; at < count; at++) {
    const Slot& slot = slots_[(first + at) % kSlots];
    frames[at] = Bytes(slot.frame).first(slot.size);
  }
  const std::size_t done = outlet_.send(std::span(frames).first(count));
  sent_.store(first + done, std::memory_order_release);
  if (done < count && sealed == offered) refusals_.fetch_add(1, std::memory_order_relaxed);
  return done > 0;
}

void SendQueue::call_helpers() {
  require(!is_open(), "helpers are called to a queue that is shut");
  era_.store(own_era_ += 2);
}

bool SendQueue::open() {
  for (const Helper& helper : helpers_) {
    if (helper.seen_era.load(std::memory_order_acquire) != own_era_) return false;
  }
  offered_ = sent_ = own_offered_ = queued_ = seen_sent_ = 0;
  for (std::size_t sealer = 1; sealer < helpers_.size(); sealer++) helpers_[sealer].next = sealer - 1;
  era_.store(++own_era_);
  return true;
}

bool SendQueue::shut(Link& link, bool is_forced) {
  {
    const std::unique_lock lock(calling_, std::try_to_lock);
    if (!lock && !is_forced) return false;
    era_.store(++own_era_);
  }
  for (seen_sent_ = sent_.load(std::memory_order_acquire); seen_sent_ < queued_; seen_sent_++) {
    const Slot& slot = slots_[seen_sent_ % kSlots];
    if (slot.is_lent) {
      sealer_.seal(slot, link.reserve());  // The same nonce and bytes give the same frame.
    } else {
      copy_bytes(Bytes(slot.frame).first(slot.size), link.reserve());
    }
    link.queue(slot.size);
  }
  return true;
}

void SendQueue::queue(std::size_t size) {
  Slot& slot = next_slot();
  require(is_open() && waiting() < kSlots && size <= slot.frame.size(), "a frame fits its queue");
  slot.size = size;
  slot.is_lent = false;
  queued_++;
}

void SendQueue::lend(const frame::Letter& letter, const std::shared_ptr<const frame::Secrets>& secrets) {
  require(helpers_.size() > 1 && letter.head.size() <= kMostHeadBytes, "a sealer can take a lent frame");
  Slot& slot = next_slot();
  queue(letter.frame_size());
  slot.is_lent = true;
  copy_bytes(letter.head, slot.head);
  slot.letter = {letter.header, Bytes(slot.head).first(letter.head.size()), letter.tail};
  if (slot.secrets != secrets) slot.secrets = secrets;
}

void SendQueue::offer() {
  if (own_offered_ < queued_) offered_.store(own_offered_ = queued_, std::memory_order_release);
}

SendQueue::Progress SendQueue::look() {
  const std::uint64_t sent = sent_.load(std::memory_order_acquire);
  const std::uint64_t refusals = refusals_.load(std::memory_order_relaxed);
  const bool was_refused = std::exchange(seen_refusals_, refusals) != refusals;
  if (std::exchange(seen_sent_, sent) != sent) return Progress::sent;
  return was_refused ? Progress::device_is_full : Progress::none;
}

}  // namespace tidecast::link
