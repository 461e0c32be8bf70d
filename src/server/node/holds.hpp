// Whether a node can tell that its machine was held, as a hypervisor does to pause, migrate or restore it.
#pragma once

#include <thread>

#include "config/config.hpp"

namespace tidecast::node {

// A guest needs two signals. The TSC runs on through a pause, where kvm-clock stops. The vmclock device shows
// a migration or a restored snapshot, which set the TSC back.
struct HoldSignals {
  bool is_guest = false;
  std::string clock_source;
  Fd vmclock;
  std::string why_no_vmclock;

  static HoldSignals of_this_machine(const std::filesystem::path& vmclock);

  // What keeps holds from showing. Empty if nothing does.
  std::string lack() const;
  // Throws if a hold could make a node with these settings serve an old read.
  void require_enough_for(const config::Config& config) const;
};

// A guest's kernel leaves the TSC by itself if it finds a skew. This looks out for that, if the node's
// settings count on the TSC.
class ClockSourceWatch {
 public:
  static constexpr Duration kLookEvery = 100ms;

  explicit ClockSourceWatch(const config::Config& config);
  // Any thread. It stays so.
  bool has_left_tsc() const { return has_left_tsc_.load(std::memory_order_relaxed); }

 private:
  std::atomic<bool> has_left_tsc_{false};
  std::jthread thread_;
};

}  // namespace tidecast::node
