#include "table/handout.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <system_error>

namespace tidecast::table {
namespace {

struct Message {
  explicit Message(Label& label) : body{&label, sizeof label} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &body, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

[[noreturn]] void fail_to_ask(int cause, const std::string& file) {
  throw std::system_error(cause, std::generic_category(), "cannot open the table through " + socket_of(file));
}

bool is_hung_up(const Fd& fd, Duration patience) {
  pollfd wanted{.fd = fd.get(), .events = POLLRDHUP};
  for (const Instant end = Clock::now() + patience;;) {
    const timespec left = to_timespec(std::max(end - Clock::now(), Duration{}));
    if (const int ready = ::ppoll(&wanted, 1, &left, nullptr); ready >= 0 || errno != EINTR) return ready > 0;
  }
}

Fd receive(const Fd& line, Label& label) {
  Message message(label);
  if (::recvmsg(line.get(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return {};
  const cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  if (!rights)
    throw std::system_error(EMFILE, std::generic_category(), "cannot take the table from its node");
  return Fd(load<int>(reinterpret_cast<const std::byte*>(CMSG_DATA(rights))));
}

// As mmap(), at `place` unless that is null. After mlockall(MCL_FUTURE), a new mapping is faulted in whole,
// and must fit RLIMIT_MEMLOCK. One that is unlocked first and then grows does neither. The thread sanitizer
// would also take a fixed mmap() for a store to every byte.
std::byte* map_unlocked(std::byte* place, std::size_t size, int protection, int flags, int fd) noexcept {
  void* const seed = ::mmap(nullptr, kPageBytes, PROT_NONE, flags, fd, 0);
  if (seed == MAP_FAILED) return nullptr;
  ::munlock(seed, kPageBytes);
  void* const grown =
      ::mprotect(seed, kPageBytes, protection) == 0
          ? ::mremap(seed, kPageBytes, size, MREMAP_MAYMOVE | (place ? MREMAP_FIXED : 0), place)
          : MAP_FAILED;
  if (grown != MAP_FAILED) return static_cast<std::byte*>(grown);
  ::munmap(seed, kPageBytes);
  return nullptr;
}

constexpr int kZeros = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;

}  // namespace

std::optional<Delivery> Delivery::ask(const std::string& file, Duration patience, bool& is_late) {
  Fd line(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!line) fail_to_ask(errno, file);
  Fd door(::open(socket_of(file).c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  if (door) path_of(door).copy(address.sun_path, sizeof address.sun_path - 1);
  if (!door || ::connect(line.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    is_late = errno == EAGAIN;
    if (is_late || errno == ENOENT || errno == ECONNREFUSED) return std::nullopt;
    fail_to_ask(errno, file);
  }
  door = Fd();
  is_late = !is_hung_up(line, patience);
  if (is_late) return std::nullopt;
  Label label;
  Fd life = receive(line, label);
  int queued = 0;
  if (!life || ::ioctl(line.get(), FIONREAD, &queued) != 0 ||
      queued / sizeof label <
          label.vmclocks + (label.identity.size - 1) / piece_bytes(label.identity.size) + 1)
    return std::nullopt;
  return Delivery{label, std::move(life), std::move(line)};
}

Fd Delivery::take_piece() const {
  Label same;
  return receive(line, same);
}

void Handout::send(int connection) const {
  const auto send_one = [&](const Fd& fd) {
    Label body = label;
    Message message(body);
    auto* const rights = reinterpret_cast<cmsghdr*>(message.control.data());
    rights->cmsg_len = CMSG_LEN(sizeof(int));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    const int number = fd.get();
    std::memcpy(CMSG_DATA(rights), &number, sizeof number);
    return ::sendmsg(connection, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  };
  if (send_one(life) && (!vmclock || send_one(vmclock))) std::ignore = std::ranges::all_of(pieces, send_one);
  ::shutdown(connection, SHUT_WR);
}

Addresses::Addresses(std::uint64_t size, int protection)
    : room_(map_unlocked(nullptr, size + kHugePageBytes, protection, kZeros, -1)),
      start_(room_ + -reinterpret_cast<std::uintptr_t>(room_) % kHugePageBytes),
      size_(size),
      protection_(protection) {
  if (!room_) fail_errno("cannot map {} bytes of memory", size);
}

Addresses::Addresses(Addresses&& other) noexcept
    : room_(std::exchange(other.room_, nullptr)),
      start_(other.start_),
      size_(other.size_),
      protection_(other.protection_) {}

Addresses::~Addresses() {
  if (room_) ::munmap(room_, size_ + kHugePageBytes);
}

MutableBytes Addresses::piece(std::size_t index) const {
  const std::uint64_t from = std::min(index * piece_bytes(size_), size_);
  return {start_ + from, std::min(piece_bytes(size_), size_ - from)};
}

void Addresses::cover(std::size_t index, const Fd& memory) const {
  const MutableBytes bytes = piece(index);
  if (!map_unlocked(bytes.data(), bytes.size(), protection_, MAP_SHARED, memory.get()))
    throw std::system_error(errno, std::generic_category(), "cannot map the table");
  ::madvise(bytes.data(), bytes.size(), MADV_HUGEPAGE);
  ::madvise(bytes.data(), bytes.size(), MADV_DONTDUMP);  // A core dump should not hold every account.
}

void Addresses::shed() const noexcept {
  constexpr std::uint64_t kStep = 4 * kHugePageBytes;
  for (std::uint64_t at = 0; at < size_; at += kStep) {
    ::munlock(start_ + at, std::min(kStep, size_ - at));  // The program may have locked all that it had.
    ::madvise(start_ + at, std::min(kStep, size_ - at), MADV_DONTNEED);
  }
}

bool Addresses::uncover(MutableBytes bytes) const noexcept {
  return map_unlocked(bytes.data(), bytes.size(), protection_, kZeros, -1) != nullptr;
}

}  // namespace tidecast::table
