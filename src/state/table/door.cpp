#include "table/door.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/start_thread.hpp"

namespace tidecast::table {

Door::Door(const std::string& file, const Fd& model, const Handout& handout, std::span<const int> cores)
    : listener_(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)) {
  const std::filesystem::path path = std::filesystem::absolute(socket_of(file));
  // An address holds only 107 bytes, so the socket gets its real name afterwards.
  const Fd folder(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  const std::string draft = fmt::format("{}/{:x}.socket", path_of(folder), unused_number());
  sockaddr_un address{.sun_family = AF_UNIX};
  draft.copy(address.sun_path, sizeof address.sun_path - 1);
  if (!listener_ || !folder ||
      ::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0)
    fail_errno("cannot create {}", path.string());
  socket_file_ = Fd(::open(draft.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (::fstat(model.get(), &status) != 0 ||
      ::fchownat(socket_file_.get(), "", status.st_uid, status.st_gid, AT_EMPTY_PATH) != 0 ||
      ::chmod(path_of(socket_file_).c_str(), status.st_mode & S_IRGRP ? 0660 : 0600) != 0 ||
      ::listen(listener_.get(), SOMAXCONN) != 0 || ::rename(draft.c_str(), path.c_str()) != 0) {
    const int cause = errno;
    ::unlink(draft.c_str());
    fail("cannot create {}: {}", path.string(), std::generic_category().message(cause));
  }
  thread_ = start_thread("table door", cores, [this, &handout](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      // To wait in accept4() would hold a descriptor's number that /proc does not show.
      pollfd knock{listener_.get(), POLLIN, 0};
      ::poll(&knock, 1, -1);
      if (const Fd reader(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)); reader) {
        handout.send(reader.get());
      } else {
        sleep_unless_stopped(10ms, stop);  // The process may be out of descriptors.
      }
    }
  });
}

Door::~Door() {
  thread_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
}

}  // namespace tidecast::table
