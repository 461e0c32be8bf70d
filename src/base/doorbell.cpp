#include "base/doorbell.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/error.hpp"

namespace tidecast {

Doorbell::Doorbell() : event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!event_) fail_errno("cannot create an eventfd");
}

void Doorbell::ring() {
  if (armed_.exchange(false)) eventfd_write(event_.get(), 1);
}

void Doorbell::disarm() {
  armed_.store(false);
  // Always drained: a ring that raced with an earlier disarm() may have been written since.
  eventfd_t rings = 0;
  eventfd_read(event_.get(), &rings);
}

void Doorbell::wait(Duration most, int other_fd, int third_fd) const {
  std::array<pollfd, 3> fds{{{event_.get(), POLLIN, 0}, {other_fd, POLLIN, 0}, {third_fd, POLLIN, 0}}};
  const timespec limit = to_timespec(most);
  ppoll(fds.data(), fds.size(), &limit, nullptr);
}

}  // namespace tidecast
