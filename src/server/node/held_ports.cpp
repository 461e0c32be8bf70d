#include "node/held_ports.hpp"

#include <fcntl.h>

#include <algorithm>

#include "node/catchup_address.hpp"

namespace tidecast::node {
namespace {

// Each node has two spans of offsets: one for its ports, and then one for its settings. Their offset is its
// `memory` and then one bit for its link.
constexpr off_t kSpan = off_t{1} << 48, kSettings = kSpan + kSpan / 2;

struct Range {
  off_t start = 0;
  off_t length = 1;
};

// The offset is the port and then the address's last four bytes. A wildcard covers all of its port.
Range range_of(off_t base, const Address& address) {
  off_t start = address.port;
  for (const std::uint8_t byte : std::span(address.ip).last<4>())
    start = start << 8 | (address.is_wildcard() ? 0 : byte);
  return {base + start, address.is_wildcard() ? off_t{1} << 32 : 1};
}

off_t settings_of(const config::Config& config, std::uint64_t memory) {
  return static_cast<off_t>(2 * memory + (config.link == link::Type::xdp));
}

bool set_mark(const Fd& file, Range range, short type = F_RDLCK) {
  struct flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.length};
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

// Where a mark that overlaps the range starts.
std::optional<off_t> find_mark(std::span<const Fd> files, Range range) {
  for (const Fd& file : files) {
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.length};
    if (::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return lock.l_start;
  }
  return std::nullopt;
}

}  // namespace

HeldPorts::HeldPorts(const config::Config& config)
    : base_(2 * kSpan * config.node),
      files_{Fd(::open((config.table.string() + ".lock").c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)),
             Fd(::open(std::filesystem::absolute(config.file).parent_path().c_str(), O_RDONLY | O_CLOEXEC))} {
}

void HeldPorts::mark(const config::Config& config, const Address& clients) const {
  // Catch-up follows its interface's address, unless it is given one.
  const auto catchup = [](const Address& named) { return named ? named : Address{.port = kCatchupPort}; };
  const std::array addresses{clients, config.metrics.listen, catchup(config.catchup.listen),
                             config.interface_b.empty() ? Address{} : catchup(config.catchup.listen_b)};
  const auto settings = settings_of(config, config.memory);
  for (const Fd& file : files_) {
    const auto mark_port = [&](const Address& address) {
      return !address || set_mark(file, range_of(base_, address));
    };
    if (std::ranges::all_of(addresses, mark_port)) set_mark(file, {base_ + kSettings + settings});
  }
}

void HeldPorts::mark_memory(const config::Config& config, std::uint64_t memory) const {
  const off_t settings = settings_of(config, memory);
  for (const Fd& file : files_) {
    if (set_mark(file, {base_ + kSettings + settings}))
      set_mark(file, {base_ + kSettings, settings}, F_UNLCK);
  }
}

std::optional<HeldPorts::Running> HeldPorts::running() const {
  const std::optional<off_t> start = find_mark(files_, {base_ + kSettings, kSpan / 2});
  if (!start) return std::nullopt;
  const std::uint64_t settings = *start - base_ - kSettings;
  return Running{settings / 2, settings % 2 == 1 ? link::Type::xdp : link::Type::packet};
}

bool HeldPorts::may_hold(const Address& address) const {
  return !running() || find_mark(files_, range_of(base_, address));
}

}  // namespace tidecast::node
