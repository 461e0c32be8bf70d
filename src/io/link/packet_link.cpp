#include "link/packet_link.hpp"

#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <atomic>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/numbers.hpp"
#include "link/sending.hpp"

namespace tidecast::link {
namespace {

// Holds a frame of any MTU, and wastes little at its end.
constexpr std::size_t kMaxBlockBytes = 128 << 10;
// The kernel puts a frame's payload this far into its slot.
constexpr std::size_t kPayloadOffset = TPACKET_ALIGN(TPACKET2_HDRLEN + 16);
// Far more than wait while a primary heeds is_backed_up().
constexpr std::size_t kMostUnsent = 128;

Fd open_socket() {
  // Protocol 0 receives nothing, so no other interface's frame enters the ring before bind().
  const int socket = ::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket >= 0) return Fd(socket);
  if (errno == EPERM)
    fail("a packet link needs CAP_NET_RAW: run as root, or grant it with AmbientCapabilities= or setcap");
  fail_errno("cannot open a packet socket");
}

template <class T>
void set_option(int socket, int option, const T& value, const char* what, const Interface& interface) {
  if (::setsockopt(socket, SOL_PACKET, option, &value, sizeof value) != 0)
    fail_errno("cannot set up the {} of a packet socket on {}", what, interface.name);
}

void bind_to(int socket, const Interface& interface, std::uint16_t received_type) {
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = received_type, .sll_ifindex = interface.index};
  if (::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    fail_errno("cannot bind a packet socket to {}", interface.name);
}

class PacketOutlet final : public Outlet {
 public:
  explicit PacketOutlet(const Interface& interface) {
    // So that no frame waits behind a catch-up's TCP segments.
    set_option(fd(), PACKET_QDISC_BYPASS, 1, "qdisc bypass", interface);
    for (std::size_t i = 0; i < kBatchFrames; ++i)
      messages_[i].msg_hdr = {.msg_iov = &frames_[i], .msg_iovlen = 1};
  }

  int fd() const { return socket_.get(); }

  std::size_t send(std::span<const Bytes> frames) override {
    require(frames.size() <= kBatchFrames, "a batch fits its call");
    for (std::size_t i = 0; i < frames.size(); ++i)
      frames_[i] = {const_cast<std::byte*>(frames[i].data()), frames[i].size()};
    patience_.begin();
    std::size_t done = 0;
    while (done < frames.size()) {
      int sent = call(done, frames.size());
      if (sent < 0 && errno == ENETDOWN) {
        clear_old_error();
        sent = call(done, frames.size());
      }
      if (sent > 0) {
        done += sent;
        patience_.on_sent();
      } else if (const int error = errno; error == EAGAIN || (error == ENOBUFS && is_device_busy())) {
        break;
      } else if (!patience_.waits_out(error)) {
        ++drops_;
        ++done;
      }
    }
    return done;
  }

 private:
  // How many frames left, or -1. A lone frame, the usual case, spares the kernel reading a message header.
  int call(std::size_t first, std::size_t end) {
    if (end - first > 1) return ::sendmmsg(fd(), &messages_[first], end - first, 0);
    return ::send(fd(), frames_[first].iov_base, frames_[first].iov_len, 0) < 0 ? -1 : 1;
  }

  // It still holds frames of this socket. One without carrier gives the same error as a full one, but holds
  // none.
  bool is_device_busy() const {
    int bytes = 0;
    return ::ioctl(fd(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
  }

  // An interface that goes down leaves an error on the socket. Until it is read, it wakes every poll() and
  // fails the next send, even if the interface is up again.
  void clear_old_error() const {
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(fd(), SOL_SOCKET, SO_ERROR, &error, &size);
  }

  const Fd socket_ = open_socket();
  std::array<iovec, kBatchFrames> frames_{};
  std::array<mmsghdr, kBatchFrames> messages_{};
  SendPatience patience_;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): receiving and sending have their own lines.
class PacketLink final : public Link {
 public:
  PacketLink(const Interface& interface, std::size_t ring_frames)
      : interface_(interface),
        outlet_(interface),
        stride_(round_up(max_frame(), kCacheLine)),
        unsent_(kMostUnsent * stride_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS) {
    // Version 3 would hold frames back until a block fills or a millisecond passes.
    set_option(fd(), PACKET_VERSION, int{TPACKET_V2}, "ring version", interface);
    keep_out_other_vlans();
    map_ring(ring_frames);
    std::fill_n(unsent_.data(), kBatchFrames * stride_, std::byte{});  // Takes the pages that most links use.
    bind_to(fd(), interface, frame::kEtherTypeBigEndian);
  }

  Bytes receive() override {
    if (lent_ != nullptr)
      status(std::exchange(lent_, nullptr)).store(TP_STATUS_KERNEL, std::memory_order_release);
    tpacket2_hdr* slot = slots_[next_];
    if ((status(slot).load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return {};
    if (++next_ == slots_.size()) next_ = 0;
    lent_ = slot;
    return {reinterpret_cast<const std::byte*>(slot) + slot->tp_mac, slot->tp_snaplen};
  }

  MutableBytes reserve() override { return {unsent_.data() + queued_ % kMostUnsent * stride_, max_frame()}; }

  void queue(std::size_t size) override {
    require(size <= max_frame(), "a frame fits its link");
    sizes_[queued_++ % kMostUnsent] = size;
    if (queued_ - sent_ >= kBatchFrames) flush();
    if (queued_ - sent_ < kMostUnsent) return;
    ++overflows_;
    ++sent_;
  }

  void flush() override {
    for (is_full_ = false; sent_ < queued_ && !is_full_;) {
      const std::size_t count = std::min(queued_ - sent_, kBatchFrames);
      for (std::size_t i = 0; i < count; ++i) {
        const std::size_t slot = (sent_ + i) % kMostUnsent;
        batch_[i] = {unsent_.data() + slot * stride_, sizes_[slot]};
      }
      const std::size_t done = outlet_.send(std::span(batch_).first(count));
      sent_ += done;
      is_full_ = done < count;
    }
    if (!is_full_) sent_ = queued_ = 0;  // So the same few slots stay in the cache.
  }

  bool has_unsent() const override { return is_full_; }
  Sending sending() const override { return {outlet_.drops() + overflows_}; }
  int fd() const override { return outlet_.fd(); }
  frame::Mac mac() const override { return interface_.mac; }
  std::size_t mtu() const override { return interface_.mtu; }

  std::uint64_t ring_drops() override {
    tpacket_stats since_last_read{};
    socklen_t size = sizeof since_last_read;
    if (::getsockopt(fd(), SOL_PACKET, PACKET_STATISTICS, &since_last_read, &size) != 0)
      fail_errno("cannot read a packet socket's statistics");
    return ring_drops_ += since_last_read.tp_drops;
  }

 private:
  static std::atomic_ref<std::uint32_t> status(tpacket2_hdr* slot) {
    return std::atomic_ref(slot->tp_status);
  }

  std::size_t max_frame() const { return frame::kEthernetHeaderBytes + mtu(); }

  // The kernel strips a frame's VLAN tag and hands it to the untagged interface's sockets too: as a frame of
  // the VLAN's interface if there is one, and else as one for another host. Another VLAN's nodes never hear
  // this one's address, so their frames are all broadcasts.
  void keep_out_other_vlans() {
    const auto field = [](int name) { return static_cast<std::uint32_t>(SKF_AD_OFF + name); };
    // Opcode, instructions skipped if true and if false, constant.
    sock_filter program[] = {
        {BPF_LD | BPF_W | BPF_ABS, 0, 0, field(SKF_AD_IFINDEX)},
        {BPF_JMP | BPF_JEQ | BPF_K, 0, 4, static_cast<std::uint32_t>(interface_.index)},
        {BPF_LD | BPF_W | BPF_ABS, 0, 0, field(SKF_AD_PKTTYPE)},
        {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, PACKET_OTHERHOST},
        {BPF_LD | BPF_B | BPF_ABS, 0, 0, 0},
        {BPF_JMP | BPF_JSET | BPF_K, 0, 1, 1},  // The group bit of the destination.
        {BPF_RET | BPF_K, 0, 0, 0},
        {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
    };
    const sock_fprog filter{std::size(program), program};
    if (::setsockopt(fd(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0)
      fail_errno("cannot filter a packet socket on {}", interface_.name);
  }

  void map_ring(std::size_t ring_frames) {
    const unsigned slot_bytes = round_up(kPayloadOffset + mtu(), kCacheLine);
    const unsigned block_bytes = std::min(kMaxBlockBytes, round_up(ring_frames * slot_bytes, kPageBytes));
    const unsigned per_block = block_bytes / slot_bytes;
    const unsigned blocks = round_up(ring_frames, per_block) / per_block;
    set_option(fd(), PACKET_RX_RING, tpacket_req{block_bytes, blocks, slot_bytes, blocks * per_block}, "ring",
               interface_);
    ring_ = Mapping(std::size_t{blocks} * block_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd());
    for (std::size_t block = 0; block < blocks; ++block)
      for (std::size_t slot = 0; slot < per_block; ++slot)
        slots_.push_back(
            reinterpret_cast<tpacket2_hdr*>(ring_.data() + block * block_bytes + slot * slot_bytes));
  }

  Interface interface_;
  PacketOutlet outlet_;

  alignas(kCacheLine) Mapping ring_;
  std::vector<tpacket2_hdr*> slots_;
  std::size_t next_ = 0;
  tpacket2_hdr* lent_ = nullptr;  // Holds the frame that receive() returned last.
  std::uint64_t ring_drops_ = 0;

  alignas(kCacheLine) const std::size_t stride_;
  Mapping unsent_;  // A ring of the frames from `sent_` to `queued_`. If it fills, the oldest is dropped.
  std::array<std::size_t, kMostUnsent> sizes_{};
  std::array<Bytes, kBatchFrames> batch_;
  std::uint64_t sent_ = 0, queued_ = 0, overflows_ = 0;
  bool is_full_ = false;  // The device was, at the last flush.
};

}  // namespace

std::unique_ptr<Link> open_packet(const Interface& interface, std::size_t ring_frames) {
  return std::make_unique<PacketLink>(interface, ring_frames);
}

std::unique_ptr<Outlet> open_outlet(const Interface& interface) {
  auto outlet = std::make_unique<PacketOutlet>(interface);
  bind_to(outlet->fd(), interface, 0);
  return outlet;
}

}  // namespace tidecast::link
