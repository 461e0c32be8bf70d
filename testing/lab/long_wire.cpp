#include "lab/long_wire.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "base/error.hpp"
#include "base/start_thread.hpp"
#include "lab/namespaces.hpp"
#include "lab/process.hpp"

namespace tidecast::lab {
namespace {

// With segmentation left to the "card", one read takes a train of packets of up to 64 KiB.
Fd make_end(int network) {
  Fd end;
  in_network(network, [&] {
    end = Fd(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    ifreq request{};
    fmt::format_to(request.ifr_name, "{}", LongWire::kInterface);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
    if (!end || ioctl(end.get(), TUNSETIFF, &request) != 0 ||
        ioctl(end.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
      fail_errno("the link between sites needs /dev/net/tun");
    }
  });
  return end;
}

bool is_down(const LongWire::Faults& faults, Instant now) {
  return faults.is_cut || faults.is_unpowered ||
         (faults.down > Duration{} && now.time_since_epoch() % (faults.up + faults.down) >= faults.up);
}

}  // namespace

LongWire::LongWire(std::array<int, 2> networks, Duration one_way, std::span<const int> cores)
    : one_way_(one_way),
      ends_{make_end(networks[0]), make_end(networks[1])},
      thread_(start_thread("long-wire", cores, [this](const std::stop_token& stop) { carry(stop); })) {}

void LongWire::carry(const std::stop_token& stop) {
  act_as_hardware();
  stop_bell_.arm();
  const std::stop_callback wake(stop, [&] { stop_bell_.ring(); });
  while (!stop.stop_requested()) {
    deliver_due();
    const std::array took{take(0), take(1)};
    if (took[0] || took[1]) continue;
    const Duration rest = held_.empty() ? 1h : std::max(held_.front().due - Clock::now(), Duration{});
    stop_bell_.wait(rest, ends_[0].get(), ends_[1].get());
  }
}

bool LongWire::take(int end) {
  std::array<char, (64 << 10) + 256> room;
  const ssize_t size = read(ends_[end].get(), room.data(), room.size());
  if (size <= 0) return false;
  held_.push_back({Clock::now() + one_way_, 1 - end, {room.data(), room.data() + size}});
  return true;
}

void LongWire::deliver_due() {
  const Instant now = Clock::now();
  const Faults in_force = faults();
  for (; !held_.empty() && held_.front().due <= now; held_.pop_front()) {
    const Packet& packet = held_.front();
    if (is_down(in_force, now) || random_.chance(in_force.drop)) continue;
    std::ignore = write(ends_[packet.to].get(), packet.bytes.data(), packet.bytes.size());
  }
}

}  // namespace tidecast::lab
