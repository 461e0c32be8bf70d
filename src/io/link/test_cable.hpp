// For tests: a veth pair, `near` and `far`, in a network namespace that only the test can see.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>

#include <fstream>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "link/link.hpp"

namespace tidecast::link {

inline void ip(const std::string& arguments) {
  if (std::system(("ip " + arguments).c_str()) != 0) fail("`ip {}` failed", arguments);
}

inline void enter_user_namespace() {
  const std::string user = fmt::format("0 {} 1", ::geteuid());
  const std::string group = fmt::format("0 {} 1", ::getegid());
  if (::unshare(CLONE_NEWUSER) != 0) fail_errno("cannot make a user namespace");
  std::ofstream("/proc/self/uid_map") << user;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/gid_map") << group;
}

inline void enter_network_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) fail_errno("cannot make a network namespace");
}

inline void lay_cable(std::size_t mtu = 1500) {
  ip(fmt::format("link add near up mtu {0} type veth peer name far mtu {0}", mtu));
  ip("link set far up");
}

// The same, but frames leave `near` at that rate. As in a NIC, they count against their socket's buffer until
// they have left, and the device refuses more while it holds `held` bytes.
inline void lay_wire(std::string_view rate, std::string_view held) {
  ip("link add wire up mtu 9000 type veth peer name far mtu 9000");
  ip("link set far up");
  ip("link add near link wire up type macvlan mode passthru");
  const auto shape =
      fmt::format("/sbin/tc qdisc add dev wire root tbf rate {} burst 20k limit {}", rate, held);
  if (std::system(shape.c_str()) != 0) fail("`{}` failed", shape);
}

// A broadcast frame whose every payload byte depends on `number`.
inline Buffer numbered_frame(std::size_t number, std::size_t size = 64) {
  Buffer bytes(size);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>((number >> (i % 2 * 8)) + i);
  store_at(bytes.data(), frame::kBroadcast);
  store_at(&bytes[offsetof(frame::Header, ether_type)], frame::kEtherTypeBigEndian);
  return bytes;
}

inline void queue_frame(Link& link, Bytes frame) {
  std::memcpy(link.reserve().data(), frame.data(), frame.size());
  link.queue(frame.size());
}

inline void send_frame(Link& link, Bytes frame) {
  queue_frame(link, frame);
  link.flush();
}

inline bool readable(const Link& link, int wait_ms) {
  pollfd waiting{link.fd(), POLLIN, 0};
  return ::poll(&waiting, 1, wait_ms) == 1;
}

// Empty if none comes.
inline Buffer next_frame(Link& link) {
  Bytes frame = link.receive();
  // A packet socket is readable once its newest frame is, while another core may still be copying an older.
  for (const Instant limit = Clock::now() + 5s;
       frame.empty() && Clock::now() < limit && readable(link, 5000);)
    frame = link.receive();
  return {frame.begin(), frame.end()};
}

inline void PrintTo(Type type, std::ostream* out) { *out << (type == Type::xdp ? "xdp" : "packet"); }

// Runs a test on each type of link, in a new network namespace.
class OnEachType : public testing::TestWithParam<Type> {
 protected:
  void SetUp() override {
    static const bool root = ::geteuid() == 0;
    if (!root && GetParam() == Type::xdp) GTEST_SKIP() << "XDP needs root";
    if (::geteuid() != 0) enter_user_namespace();
    enter_network_namespace();
  }

  static std::unique_ptr<Link> plug(const std::string& interface, std::size_t ring_frames = 1024) {
    return open({GetParam(), interface, ring_frames});
  }
};

}  // namespace tidecast::link
