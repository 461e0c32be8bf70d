#include "node/holds.hpp"

#include <cpuid.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "base/start_thread.hpp"
#include "table/vmclock.hpp"

namespace tidecast::node {
namespace {

bool has_hypervisor() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) != 0 && ecx >> 31 != 0;
}

std::optional<std::string> read_clock_source() {
  std::string name;
  std::ifstream file("/sys/devices/system/clocksource/clocksource0/current_clocksource");
  return file >> name ? std::optional(name) : std::nullopt;
}

bool counts_on_signals(const config::Config& config) {
  return !config.timers.confirm_reads && !config.machine.never_held;
}

}  // namespace

HoldSignals HoldSignals::of_this_machine(const std::filesystem::path& vmclock) {
  HoldSignals signals{.is_guest = has_hypervisor(), .clock_source = read_clock_source().value_or("unknown")};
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
  if (lack().empty() || !counts_on_signals(config)) return;
  fail(
      "this virtual machine would not notice if its hypervisor paused, migrated or restored it, and could "
      "then "
      "serve old reads ({}). Mend that, or set one of these in {}:\n"
      "  timers.confirm_reads = true  # Each read waits for a round trip to the primary.\n"
      "  machine.never_held = true    # You state that none of those happens while the node runs.",
      lack(), config.file.string());
}

ClockSourceWatch::ClockSourceWatch(const config::Config& config) {
  if (!has_hypervisor() || !counts_on_signals(config)) return;
  thread_ = start_thread("clock-source", config.background_cores, [this](const std::stop_token& stop) {
    while (sleep_unless_stopped(kLookEvery, stop)) {
      // A process that is out of descriptors learns nothing.
      const std::string name = read_clock_source().value_or("tsc");
      if (name == "tsc") continue;
      has_left_tsc_ = true;
      return spdlog::error(
          "this virtual machine's clock source is now {}, and not tsc, so a pause would not show. From now "
          "on "
          "each read waits for a round trip to the primary. The node does not start again until that is "
          "mended, or `timers.confirm_reads` is set",
          name);
    }
  });
}

}  // namespace tidecast::node
