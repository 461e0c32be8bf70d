#pragma once

#include <deque>
#include <mutex>

#include "frame/sealer.hpp"
#include "link/link.hpp"
#include "link/outlet.hpp"

namespace tidecast::link {

// Frames on their way from one thread, the user, past any number of sealers to one sender. Sealers take
// frames in turn. Only the sender makes calls, since a NIC would give each core's frames a queue of their
// own.
//
// The user may shut it at any time and send what is left itself, so it needs nothing from a helper that has
// stopped. That one may go on to seal bytes that have changed, but no frame leaves unless the queue was still
// open after it was sealed. It opens again only once each helper has been seen outside it.
class SendQueue {  // NOLINT(clang-analyzer-optin.performance.Padding): threads have separate cache lines.
 public:
  static constexpr std::size_t kSlots = 32;
  static constexpr std::size_t kMostHeadBytes = 256;

  // Helper 0 is the sender. It starts shut.
  SendQueue(std::size_t helpers, std::size_t frame_bytes, Outlet& outlet);

  // Each helper's own thread. True if it got on.
  bool work(std::size_t helper);

  // The rest is for the user.
  bool is_open() const { return own_era_ % 2 == 1; }
  // While shut: asks the helpers to show that they run. open() fails until all have.
  void call_helpers();
  bool open();
  // Queues on `link` the frames that have not left. If the sender is in a call, that is done only if
  // `is_forced`, and some may leave twice. False if it stays open.
  bool shut(Link& link, bool is_forced);

  // While open, and waiting() is under kSlots.
  MutableBytes reserve() { return next_slot().frame; }
  void queue(std::size_t size);
  // Its tail must stay as it is until it has left, or the queue is shut.
  void lend(const frame::Letter& letter, const std::shared_ptr<const frame::Secrets>& secrets);
  // Shows the helpers what was queued.
  void offer();

  enum class Progress { none, sent, device_is_full };
  // Since the last look, at which waiting() is renewed.
  Progress look();
  std::size_t waiting() const { return queued_ - seen_sent_; }

 private:
  struct alignas(kCacheLine) Slot {
    std::size_t size = 0;
    bool is_lent = false;
    Buffer frame;
    frame::Letter letter;
    std::shared_ptr<const frame::Secrets> secrets;
    std::array<std::byte, kMostHeadBytes> head;
  };
  struct OwnSealer {
    void seal(const Slot& slot, MutableBytes out);

    std::shared_ptr<const frame::Secrets> secrets;
    std::optional<frame::Sealer> sealer;
  };
  struct Helper {  // NOLINT(clang-analyzer-optin.performance.Padding)
    OwnSealer sealer;
    alignas(kCacheLine) std::atomic<std::uint64_t> next{0};  // A sealer's first frame that it has not passed.
    std::atomic<std::uint64_t> seen_era{UINT64_MAX};         // The last in which it found the queue shut.
  };

  Slot& next_slot() { return slots_[queued_ % kSlots]; }
  bool seal_next(Helper& helper);
  bool send_sealed(std::uint64_t era);

  Outlet& outlet_;
  std::array<Slot, kSlots> slots_;
  std::deque<Helper> helpers_;

  // The user's own.
  alignas(kCacheLine) std::uint64_t queued_ = 0;
  std::uint64_t own_era_ = 0, own_offered_ = 0, seen_sent_ = 0, seen_refusals_ = 0;
  OwnSealer sealer_;

  // The user writes these.
  alignas(kCacheLine) std::atomic<std::uint64_t> era_{0};  // Odd while it is open.
  std::atomic<std::uint64_t> offered_{0};

  // The sender writes these.
  alignas(kCacheLine) std::mutex calling_;
  alignas(kCacheLine) std::atomic<std::uint64_t> sent_{0};
  std::atomic<std::uint64_t> refusals_{0};  // Calls that found the device full, with every frame sealed.
};

}  // namespace tidecast::link
