#include "node/held_ports.hpp"

#include <fcntl.h>

#include "node/catchup_address.hpp"

namespace tidecast::node {
namespace {

// Port 0 is marked last, to say that the list is whole.
constexpr Address kEndOfList{};

Fd open_lock_file(const std::filesystem::path& table) {
  return Fd(::open((table.string() + ".lock").c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
}

// The offset is the port and then the address's last four bytes. A wildcard covers all of its port.
struct flock range_of(const Address& address, short type) {
  off_t start = address.port;
  for (const std::uint8_t byte : std::span(address.ip).last<4>())
    start = start << 8 | (address.is_wildcard() ? 0 : byte);
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = start,
          .l_len = address.is_wildcard() ? off_t{1} << 32 : 1};
}

bool mark(const Fd& file, const Address& address) {
  struct flock range = range_of(address, F_RDLCK);
  return ::fcntl(file.get(), F_OFD_SETLK, &range) == 0;
}

bool is_marked(const Fd& file, const Address& address) {
  struct flock range = range_of(address, F_WRLCK);
  return ::fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

}  // namespace

Fd mark_held_ports(const config::Config& config, const Address& clients) {
  // Catch-up follows its interface's address, unless it is given one.
  const auto catchup = [](const Address& named) { return named ? named : Address{.port = kCatchupPort}; };
  Fd file = open_lock_file(config.table);
  for (const Address& address : {clients, config.metrics.listen, catchup(config.catchup.listen),
                                 config.interface_b.empty() ? Address{} : catchup(config.catchup.listen_b)}) {
    if (address && !mark(file, address)) return {};
  }
  mark(file, kEndOfList);
  return file;
}

bool may_hold(const std::filesystem::path& table, const Address& address) {
  const Fd file = open_lock_file(table);
  return !is_marked(file, kEndOfList) || is_marked(file, address);
}

}  // namespace tidecast::node
