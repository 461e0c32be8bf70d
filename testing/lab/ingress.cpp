#include "lab/ingress.hpp"

#include <linux/filter.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "frame/header.hpp"

namespace tidecast::lab {
namespace {

constexpr std::size_t kSlotOverhead = 128;  // The kernel's header, the Ethernet header and padding.
constexpr std::size_t kReleaseStep = 16;

template <class T>
void set_option(const Fd& socket, int level, int name, const T& value) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0) {
    fail_errno("cannot set up a port of the switch");
  }
}

void keep_only(const Fd& socket, Traffic traffic) {
  constexpr std::uint32_t kWhole = ~0U;
  const std::uint32_t broadcast = traffic == Traffic::broadcast ? kWhole : 0;
  std::array<sock_filter, 4> code{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 1, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, broadcast), BPF_STMT(BPF_RET | BPF_K, ~broadcast)}};
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{code.size(), code.data()});
}

std::atomic_ref<std::uint32_t> status_of(std::byte* slot) {
  return std::atomic_ref(reinterpret_cast<tpacket2_hdr*>(slot)->tp_status);
}

}  // namespace

Ingress::Ingress(const std::string& interface, Traffic traffic, std::size_t mtu, std::size_t slots)
    : socket_(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)),
      interface_index_(static_cast<int>(if_nametoindex(interface.c_str()))),
      slot_bytes_(std::bit_ceil(mtu + kSlotOverhead)),
      slots_(slots) {
  if (!socket_ || interface_index_ == 0) fail_errno("cannot open a packet socket on {}", interface);
  const std::uint32_t block_bytes = 64 << 10;
  set_option(socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2});
  set_option(socket_, SOL_PACKET, PACKET_RX_RING,
             tpacket_req{block_bytes, static_cast<std::uint32_t>(slots * slot_bytes_ / block_bytes),
                         static_cast<std::uint32_t>(slot_bytes_), static_cast<std::uint32_t>(slots)});
  set_option(socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP, packet_mreq{interface_index_, PACKET_MR_PROMISC});
  if (traffic != Traffic::all) keep_only(socket_, traffic);
  ring_ = Mapping(slots * slot_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED, socket_.get());

  const sockaddr_ll address{AF_PACKET, frame::kEtherTypeBigEndian, interface_index_};
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    fail_errno("cannot listen on {}", interface);
  }
}

std::byte* Ingress::slot(std::uint64_t index) const {
  return ring_.data() + (index & (slots_ - 1)) * slot_bytes_;
}

std::optional<Arrival> Ingress::read(Cursor& cursor) const {
  // Until a slot is freed, it shows the frame of the lap before.
  if (cursor.next >= freed_.load(std::memory_order_acquire) + slots_) return std::nullopt;
  std::byte* const start = slot(cursor.next);
  const bool has_come = status_of(start).load(std::memory_order_acquire) & TP_STATUS_USER;
  if (const std::uint64_t claimed = claimed_.load(std::memory_order_acquire); cursor.next < claimed) {
    // Skip well clear of the slots that go next, or it would be overtaken again at once.
    const std::uint64_t safe = claimed + slots_ / 4;
    cursor.lost += safe - std::exchange(cursor.next, safe);
    return read(cursor);
  }
  if (!has_come) return std::nullopt;

  ++cursor.next;
  const auto& header = *reinterpret_cast<const tpacket2_hdr*>(start);
  return Arrival{{start + header.tp_mac, header.tp_snaplen},
                 Instant(std::chrono::seconds(header.tp_sec) + Duration(header.tp_nsec))};
}

void Ingress::release(const Cursor& cursor) {
  std::uint64_t first = freed_.load(std::memory_order_acquire);
  if (cursor.next < first + slots_ / 2 + kReleaseStep) return;
  const std::uint64_t end = cursor.next - slots_ / 2;
  if (!claimed_.compare_exchange_strong(first, end)) return;
  for (; first < end; ++first) status_of(slot(first)).store(TP_STATUS_KERNEL, std::memory_order_release);
  freed_.store(end, std::memory_order_release);
}

std::uint64_t Ingress::take_drops() {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_drops;
}

Instant wall_clock() { return Instant(std::chrono::system_clock::now().time_since_epoch()); }

}  // namespace tidecast::lab
