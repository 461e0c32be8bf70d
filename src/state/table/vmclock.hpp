// What a hypervisor tells its guest of migrations and snapshots: Linux's /dev/vmclock0, whose page is laid
// out in <linux/vmclock-abi.h> of 6.13 and later. The hypervisor updates it before the guest runs again.
#pragma once

#include <atomic>

#include "base/fd.hpp"
#include "base/mapping.hpp"

namespace tidecast::table {

// It takes a new value whenever the machine's clocks may have been held.
using HoldMarker = std::atomic<std::uint64_t>;
inline constinit const HoldMarker kNeverHeld{0};

struct VmclockPage {
  static constexpr std::uint32_t kMagic = 0x4b4c4356;
  static constexpr std::uint64_t kCountsRestores = 1 << 8;

  std::uint32_t magic = kMagic;
  std::uint32_t size = kPageBytes;
  std::uint16_t version = 1;
  std::array<std::byte, 6> other{};
  HoldMarker disruption_marker{0};
  std::uint64_t flags = 0;
  std::array<std::byte, 72> time{};
  // With kCountsRestores, a restored snapshot moves it, and a live migration does not.
  std::atomic<std::uint64_t> vm_generation_counter{0};
};
static_assert(offsetof(VmclockPage, disruption_marker) == 16 &&
              offsetof(VmclockPage, vm_generation_counter) == 104);

// Any thread.
class Vmclock {
 public:
  // None, so nothing shows.
  Vmclock() = default;
  // Throws if that is no such device. It may be closed afterwards.
  explicit Vmclock(const Fd& device) {
    VmclockPage copy{.magic = 0};
    // A mapping of a short file would fault.
    if (::pread(device.get(), &copy, sizeof copy, 0) != sizeof copy || copy.magic != VmclockPage::kMagic ||
        copy.version != 1)
      fail("it is no vmclock device of version 1");
    mapping_ = Mapping(kPageBytes, PROT_READ, MAP_SHARED, device.get());
    const auto& page = *reinterpret_cast<const VmclockPage*>(mapping_.data());
    marker_ = &page.disruption_marker;
    restores_ = page.flags & VmclockPage::kCountsRestores ? &page.vm_generation_counter : marker_;
    restores_at_start_ = *restores_;
  }

  const HoldMarker& marker() const { return *marker_; }
  // Since this was made. Without a count of restores, any hold may have been one.
  bool may_be_rolled_back() const { return restores_->load(std::memory_order_acquire) != restores_at_start_; }

 private:
  Mapping mapping_;
  const HoldMarker* marker_ = &kNeverHeld;
  const std::atomic<std::uint64_t>* restores_ = &kNeverHeld;
  std::uint64_t restores_at_start_ = 0;
};

}  // namespace tidecast::table
