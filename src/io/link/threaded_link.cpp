#include "link/threaded_link.hpp"

#include <mutex>

#include "base/error.hpp"
#include "base/prefetch.hpp"
#include "base/start_thread.hpp"

namespace tidecast::link {
namespace {

// Two of a primary's turns. Stamps wait in this queue too, so a long one would age the proofs of freshness.
constexpr std::size_t kSlots = 16;

// Every frame passes one queue, and whichever thread holds the lock sends from its front. So the link's user
// can do without a sender that is kept from running, unless that was stopped in the midst of a send.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): threads are kept on separate cache lines.
class ThreadedLink final : public Link {
 public:
  ThreadedLink(std::unique_ptr<Link> link, const int& core) : link_(std::move(link)) {
    for (Buffer& slot : slots_) slot.resize(frame::kEthernetHeaderBytes + link_->mtu());
    sender_ = start_thread("sender", {&core, 1}, [this](const std::stop_token& stop) { run(stop); });
  }

  MutableBytes reserve() override {
    while (queued_ - seen_taken_ == kSlots) {
      seen_taken_ = taken_.load(std::memory_order_acquire);
      if (queued_ - seen_taken_ < kSlots) break;
      flush();
      std::this_thread::yield();
    }
    return slots_[queued_ % kSlots];
  }

  void queue(std::size_t size) override {
    require(size <= slots_.front().size(), "a frame fits its link");
    sizes_[queued_++ % kSlots] = size;
  }

  void flush() override {
    const bool is_sender_late = has_offer();
    offered_.store(queued_, std::memory_order_release);
    if (is_sender_late) send_unless_busy();
  }

  Bytes receive() override { return link_->receive(); }
  int fd() const override { return link_->fd(); }
  frame::Mac mac() const override { return link_->mac(); }
  std::size_t mtu() const override { return link_->mtu(); }
  std::uint64_t ring_drops() override { return link_->ring_drops(); }

 private:
  bool has_offer() const { return offered_.load() != taken_.load(); }

  void send_unless_busy() {
    const std::unique_lock lock(sending_, std::try_to_lock);
    if (!lock) return;
    const std::uint64_t end = offered_.load(std::memory_order_acquire);
    for (std::uint64_t index = taken_.load(std::memory_order_relaxed); index < end; index++) {
      const Bytes frame = Bytes(slots_[index % kSlots]).first(sizes_[index % kSlots]);
      prefetch_lines(frame.data(), frame.size());
      copy_bytes(frame, link_->reserve().first(frame.size()));
      link_->queue(frame.size());
    }
    taken_.store(end, std::memory_order_release);
    link_->flush();
    if (send_drops() != link_->send_drops()) send_drops_ = link_->send_drops();
  }

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (has_offer()) send_unless_busy();
      std::this_thread::yield();  // A second network's sender shares the core.
    }
    send_unless_busy();  // A node's last vote may be waiting.
  }

  const std::unique_ptr<Link> link_;
  std::array<Buffer, kSlots> slots_;

  // The user's own.
  alignas(kCacheLine) std::uint64_t queued_ = 0;
  std::uint64_t seen_taken_ = 0;

  // The user writes these. The slots from `taken_` to `offered_` are the lock holder's to read.
  alignas(kCacheLine) std::array<std::uint32_t, kSlots> sizes_{};
  alignas(kCacheLine) std::atomic<std::uint64_t> offered_{0};

  alignas(kCacheLine) std::mutex sending_;
  std::atomic<std::uint64_t> taken_{0};

  std::jthread sender_;
};

}  // namespace

std::unique_ptr<Link> with_sender(std::unique_ptr<Link> link, int core) {
  return std::make_unique<ThreadedLink>(std::move(link), core);
}

}  // namespace tidecast::link
