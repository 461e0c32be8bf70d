#include "link/xdp_link.hpp"

#include <fcntl.h>
#include <linux/bpf.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include "base/mapping.hpp"
#include "link/sending.hpp"
#include "link/xdp_redirect.hpp"
#include "link/xdp_setup.hpp"

namespace tidecast::link {
namespace {

constexpr std::uint32_t kSmallChunkBytes = 2048;
constexpr std::uint32_t kLargeChunkBytes = 4096;
constexpr std::uint32_t kSendChunks = 256;

constexpr std::size_t mtu_of_chunk(std::size_t chunk_bytes) {
  return chunk_bytes - XDP_PACKET_HEADROOM - frame::kEthernetHeaderBytes;
}

Bytes untagged(MutableBytes frame) {
  constexpr std::size_t kAddressBytes = offsetof(frame::Header, ether_type);
  if (load<std::uint16_t>(&frame[kAddressBytes]) != kVlanTypeBigEndian) [[likely]]
    return frame;
  std::memmove(&frame[kVlanTagBytes], frame.data(), kAddressBytes);
  return frame.subspan(kVlanTagBytes);
}

// The shared memory is cut into chunks, named by offset: those that receive, then those that send, then a
// spare. Each ring has room for all the chunks that can be in it, so adding to one never fails.
class XdpLink final : public Link {
 public:
  XdpLink(const Interface& interface, std::size_t ring_frames)
      : mac_(interface.mac),
        chunk_bytes_(interface.mtu <= mtu_of_chunk(kSmallChunkBytes) ? kSmallChunkBytes : kLargeChunkBytes),
        mtu_(std::min(interface.mtu, mtu_of_chunk(chunk_bytes_))),
        redirect_(interface),
        chunks_((ring_frames + kSendChunks + 1) * chunk_bytes_, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS) {
    const std::uint32_t ring_size = std::bit_ceil(ring_frames);
    register_chunks(ring_size);
    bind_socket(interface, ring_size);
    for (std::size_t i = 0; i < ring_frames; ++i) refill(i * chunk_bytes_);
    for (std::size_t i = 0; i < kSendChunks; ++i) free_.push_back((ring_frames + i) * chunk_bytes_);
    redirect_.deliver_to(fd());
  }

  Bytes receive() override {
    if (lent_) refill(*std::exchange(lent_, std::nullopt));
    std::uint32_t at = 0;
    if (xsk_ring_cons__peek(&received_, 1, &at) == 0) return {};
    const xdp_desc frame = *xsk_ring_cons__rx_desc(&received_, at);
    xsk_ring_cons__release(&received_, 1);
    lent_ = frame.addr & ~std::uint64_t{chunk_bytes_ - 1};
    return untagged({chunks_.data() + frame.addr, frame.len});
  }

  MutableBytes reserve() override {
    // While the device holds every chunk, frames are built in the spare and lost.
    const std::uint64_t chunk = free_.empty() ? chunks_.size() - chunk_bytes_ : free_.back();
    return {chunks_.data() + chunk, max_frame()};
  }

  void queue(std::size_t size) override {
    require(size <= max_frame(), "a frame fits its link");
    if (free_.empty()) {
      ++send_drops_;
      return flush();
    }
    std::uint32_t at = 0;
    require(xsk_ring_prod__reserve(&to_send_, 1, &at) == 1, "the send ring holds every send chunk");
    *xsk_ring_prod__tx_desc(&to_send_, at) = {.addr = free_.back(), .len = static_cast<std::uint32_t>(size)};
    xsk_ring_prod__submit(&to_send_, 1);
    free_.pop_back();
    if (++queued_ >= kBatchFrames || free_.empty()) flush();
  }

  void flush() override {
    if (queued_ > 0 && drain_send_ring()) queued_ = 0;
    if (free_.size() < kSendChunks) reclaim_sent();
  }

  bool has_unsent() const override { return is_full_; }
  Sending sending() const override { return {send_drops_}; }
  int fd() const override { return xsk_socket__fd(socket_.get()); }
  frame::Mac mac() const override { return mac_; }
  std::size_t mtu() const override { return mtu_; }

  std::uint64_t ring_drops() override {
    xdp_statistics totals{};
    socklen_t size = sizeof totals;
    if (::getsockopt(fd(), SOL_XDP, XDP_STATISTICS, &totals, &size) != 0)
      fail_errno("cannot read an XDP socket's statistics");
    // rx_fill_ring_empty_descs counts the same frames as rx_dropped again.
    return totals.rx_dropped + totals.rx_ring_full;
  }

 private:
  std::size_t max_frame() const { return frame::kEthernetHeaderBytes + mtu_; }

  void register_chunks(std::uint32_t ring_size) {
    // Twice the size, because the kernel shows a frame before it shows that it took the chunk.
    const xsk_umem_config config{
        .fill_size = 2 * ring_size, .comp_size = kSendChunks, .frame_size = chunk_bytes_};
    xsk_umem* umem = nullptr;
    const int result = xsk_umem__create(&umem, chunks_.data(), chunks_.size(), &to_fill_, &sent_, &config);
    if (result == -ENOBUFS)
      fail("an xdp link locks {} KiB of memory: raise `ulimit -l` (LimitMEMLOCK=), or grant CAP_IPC_LOCK",
           chunks_.size() >> 10);
    checked(result, "open an XDP socket");
    umem_.reset(umem);
    // A child that inherited the socket would keep the queue busy after this process had gone.
    ::fcntl(xsk_umem__fd(umem), F_SETFD, FD_CLOEXEC);
  }

  void bind_socket(const Interface& interface, std::uint32_t ring_size) {
    // Twice the size, because a kernel that stops a send early may hand back every chunk that it took before
    // it shows that their slots are free.
    const xsk_socket_config config{.rx_size = ring_size,
                                   .tx_size = 2 * kSendChunks,
                                   .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                                   .bind_flags = XDP_COPY};
    xsk_socket* socket = nullptr;
    const auto bind = [&] {
      return xsk_socket__create(&socket, interface.name.c_str(), 0, umem_.get(), &received_, &to_send_,
                                &config);
    };
    checked(retry_while_busy(10s, bind), "bind an XDP socket to " + interface.name);
    socket_.reset(socket);
  }

  void refill(std::uint64_t chunk) {
    std::uint32_t at = 0;
    require(xsk_ring_prod__reserve(&to_fill_, 1, &at) == 1, "the fill ring holds every receive chunk");
    *xsk_ring_prod__fill_addr(&to_fill_, at) = chunk;
    xsk_ring_prod__submit(&to_fill_, 1);
  }

  // False if frames remain, because the device is down or busy. They leave with a later flush.
  bool drain_send_ring() {
    patience_.begin();
    while (::send(fd(), nullptr, 0, MSG_DONTWAIT) < 0) {
      if (errno == EBUSY) {  // The device dropped one frame, and the kernel stopped there.
        ++send_drops_;
      } else if (const int error = errno; !patience_.waits_out(error)) {
        is_full_ = error == EAGAIN;
        return false;
      }
    }
    is_full_ = false;
    patience_.on_sent();
    return true;
  }

  void reclaim_sent() {
    std::uint32_t at = 0;
    const std::uint32_t count = xsk_ring_cons__peek(&sent_, kSendChunks, &at);
    for (std::uint32_t i = 0; i < count; ++i) free_.push_back(*xsk_ring_cons__comp_addr(&sent_, at + i));
    xsk_ring_cons__release(&sent_, count);
  }

  frame::Mac mac_;
  std::uint32_t chunk_bytes_;
  std::size_t mtu_;
  XdpRedirect redirect_;
  Mapping chunks_;
  xsk_ring_prod to_fill_{};
  xsk_ring_cons received_{};
  xsk_ring_prod to_send_{};
  xsk_ring_cons sent_{};
  std::unique_ptr<xsk_umem, decltype(&xsk_umem__delete)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, decltype(&xsk_socket__delete)> socket_{nullptr, xsk_socket__delete};

  std::optional<std::uint64_t> lent_;  // Holds the frame that receive() returned last.
  std::vector<std::uint64_t> free_;    // Send chunks. A stack, so that the same few stay in cache.
  std::size_t queued_ = 0;
  std::uint64_t send_drops_ = 0;
  bool is_full_ = false;  // The device was, at the last flush.
  SendPatience patience_;
};

}  // namespace

void expect_one_queue(const Interface& interface) {
  // A socket hears one queue, and the kernel counts nowhere what arrives on the others.
  if (interface.is_bond)
    fail(
        "{} is a bond, whose frames arrive on its members' queues, and an xdp link reads one: use a packet "
        "link, or name one member as `interface` and another as `interface_b`",
        interface.name);
  if (interface.receive_queues() > 1)
    fail(
        "{0} has {1} receive queues and an xdp link reads one: run `ethtool -L {0} combined 1` (`rx 1` on "
        "some drivers), or use a packet link",
        interface.name, interface.receive_queues());
}

std::unique_ptr<Link> open_xdp(const Interface& interface, std::size_t ring_frames) {
  return std::make_unique<XdpLink>(interface, ring_frames);
}

}  // namespace tidecast::link
