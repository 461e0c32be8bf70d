#include "table/handout.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <system_error>

namespace tidecast::table {
namespace {

struct Message {
  explicit Message(Label& label) : body{&label, sizeof label} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE((kMostPieces + 1) * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &body, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

[[noreturn]] void fail_to_ask(int cause, const std::string& file) {
  throw std::system_error(cause, std::generic_category(), "cannot open the table through " + socket_of(file));
}

bool becomes_readable(const Fd& fd, Duration patience) {
  pollfd wanted{.fd = fd.get(), .events = POLLIN};
  for (const Instant end = Clock::now() + patience;;) {
    const timespec left = to_timespec(std::max(end - Clock::now(), Duration{}));
    if (const int ready = ::ppoll(&wanted, 1, &left, nullptr); ready >= 0 || errno != EINTR) return ready > 0;
  }
}

}  // namespace

std::optional<Handout> Handout::ask(const std::string& file, Duration patience, bool& is_late) {
  const Fd line(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!line) fail_to_ask(errno, file);
  const Fd door(::open(socket_of(file).c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  if (door) path_of(door).copy(address.sun_path, sizeof address.sun_path - 1);
  if (!door || ::connect(line.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    is_late = errno == EAGAIN;
    if (is_late || errno == ENOENT || errno == ECONNREFUSED) return std::nullopt;
    fail_to_ask(errno, file);
  }
  is_late = !becomes_readable(line, patience);
  Handout handout;
  Message message(handout.label);
  if (is_late || ::recvmsg(line.get(), &message.header, MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message.header)) {
    Bytes numbers = std::as_bytes(std::span(CMSG_DATA(rights), rights->cmsg_len - CMSG_LEN(0)));
    handout.life = Fd(take<int>(numbers).value_or(-1));
    while (const auto number = take<int>(numbers)) handout.pieces.emplace_back(*number);
  }
  if (message.header.msg_flags & MSG_CTRUNC) fail_to_ask(EMFILE, file);
  return handout;
}

void Handout::send(int connection) const {
  std::vector<int> numbers{life.get()};
  for (const Fd& piece : pieces) numbers.push_back(piece.get());
  const Bytes bytes = std::as_bytes(std::span(numbers));
  Label body = label;
  Message message(body);
  message.header.msg_controllen = CMSG_SPACE(bytes.size());
  auto* const rights = reinterpret_cast<cmsghdr*>(message.control.data());
  rights->cmsg_len = CMSG_LEN(bytes.size());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), bytes.data(), bytes.size());
  ::sendmsg(connection, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL);
}

Addresses::Addresses(std::uint64_t size, int protection)
    : room_(size + kHugePageBytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE),
      start_(room_.data() + -reinterpret_cast<std::uintptr_t>(room_.data()) % kHugePageBytes),
      size_(size),
      protection_(protection) {}

MutableBytes Addresses::piece(std::size_t index) const {
  const std::uint64_t from = std::min(index * piece_bytes(size_), size_);
  return {start_ + from, std::min(piece_bytes(size_), size_ - from)};
}

void Addresses::cover(std::span<const Fd> pieces) const {
  for (std::size_t index = 0; !piece(index).empty(); ++index) {
    if (::mmap(piece(index).data(), piece(index).size(), protection_, MAP_SHARED | MAP_FIXED,
               index < pieces.size() ? pieces[index].get() : -1, 0) == MAP_FAILED)
      throw std::system_error(errno, std::generic_category(), "cannot map the table");
  }
  ::madvise(start_, size_, MADV_HUGEPAGE);
  ::madvise(start_, size_, MADV_DONTDUMP);  // A core dump should not hold every account.
}

// Not through mmap(), which the thread sanitizer takes for a store to every byte.
bool Addresses::uncover(MutableBytes bytes) const noexcept {
  return ::syscall(SYS_mmap, bytes.data(), bytes.size(), protection_,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, 0L) != -1;
}

}  // namespace tidecast::table
