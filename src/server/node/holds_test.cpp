#include "node/holds.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tidecast::node {
namespace {

TEST(Holds, OnlyAGuestThatLacksASignalNeedsASetting) {
  config::Config plain, confirming, stating;
  confirming.timers.confirm_reads = stating.machine.never_held = true;
  for (const bool is_guest : {false, true}) {
    for (const std::string source : {"tsc", "kvm-clock", "unknown"}) {
      for (const std::string no_device : {"", "no device"}) {
        const HoldSignals signals{.is_guest = is_guest, .clock_source = source, .why_no_vmclock = no_device};
        signals.require_enough_for(confirming);
        signals.require_enough_for(stating);
        if (!is_guest || (source == "tsc" && no_device.empty())) {
          signals.require_enough_for(plain);
          continue;
        }
        EXPECT_THROW(signals.require_enough_for(plain), Error);
        EXPECT_THAT(signals.lack(), testing::HasSubstr(no_device));
        EXPECT_EQ(signals.lack().find(source) != std::string::npos, source != "tsc");
      }
    }
  }
}

}  // namespace
}  // namespace tidecast::node
