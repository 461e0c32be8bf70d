#include "link/link.hpp"

#include "base/error.hpp"
#include "link/packet_link.hpp"
#include "link/threaded_link.hpp"
#include "link/xdp_link.hpp"

namespace tidecast::link {

Interface find_interface(Type type, const std::string& name) {
  Interface interface = Interface::find(name);
  if (interface.mtu < kLeastMtu) fail("the MTU of {} must be at least {}", name, kLeastMtu);
  if (type == Type::xdp) expect_one_queue(interface);
  return interface;
}

std::unique_ptr<Link> open(const Options& options) {
  constexpr std::size_t kMaxRingFrames = 1 << 18;
  if (options.ring_frames < 2 || options.ring_frames > kMaxRingFrames)
    fail("a receive ring holds 2 to {} frames, not {}", kMaxRingFrames, options.ring_frames);
  const Interface interface = find_interface(options.type, options.interface);
  auto link = options.type == Type::xdp ? open_xdp(interface, options.ring_frames)
                                        : open_packet(interface, options.ring_frames);
  if (options.sender_cores.empty()) return link;
  return with_senders(std::move(link), open_outlet(interface), options.sender_cores);
}

}  // namespace tidecast::link
