#include "node/holds.hpp"

#include <cpuid.h>
#include <fcntl.h>

#include <fstream>

#include "table/vmclock.hpp"

namespace tidecast::node {
namespace {

bool has_hypervisor() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) != 0 && ecx >> 31 != 0;
}

}  // namespace

HoldSignals HoldSignals::of_this_machine(const std::filesystem::path& vmclock) {
  HoldSignals signals{.is_guest = has_hypervisor(), .clock_source = "unknown"};
  std::ifstream("/sys/devices/system/clocksource/clocksource0/current_clocksource") >> signals.clock_source;
  try {
    Fd device(::open(vmclock.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!device) fail("{}", std::generic_category().message(errno));
    const table::Vmclock tried(device);
    signals.vmclock = std::move(device);
  } catch (const Error& error) {
    signals.why_no_vmclock = fmt::format("it cannot use {}: {}", vmclock.string(), error.what());
  }
  return signals;
}

std::string HoldSignals::lack() const {
  if (!is_guest) return "";
  if (clock_source == "tsc") return why_no_vmclock;
  return fmt::format("its clock source is {}, and not tsc{}{}", clock_source,
                     why_no_vmclock.empty() ? "" : ", and ", why_no_vmclock);
}

void HoldSignals::require_enough_for(const config::Config& config) const {
  if (lack().empty() || config.timers.confirm_reads || config.machine.never_held) return;
  fail(
      "this virtual machine would not notice if its hypervisor paused, migrated or restored it, and could "
      "then "
      "serve old reads ({}). Mend that, or set one of these in {}:\n"
      "  timers.confirm_reads = true  # Each read waits for a round trip to the primary.\n"
      "  machine.never_held = true    # You state that none of those happens while the node runs.",
      lack(), config.file.string());
}

}  // namespace tidecast::node
