#include "lab/control.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/address.hpp"
#include "base/error.hpp"
#include "base/io.hpp"

namespace tidecast::lab {
namespace {

constexpr const char* kSocketName = "control";
constexpr Duration kRequestTimeout = 2s;

// `attach` is bind or connect. A socket's path may be only 107 bytes long, so it is named through a
// descriptor.
Fd open_socket(const std::filesystem::path& dir, decltype(&connect) attach) {
  const Fd folder(open(dir.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", folder.get(), kSocketName);
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  fchmod(socket.get(), S_IRUSR | S_IWUSR);
  if (!folder || attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return {};
  }
  return socket;
}

void send_and_finish(const Fd& socket, const Json& message) {
  const std::string text = message.dump(-1, ' ', false, Json::error_handler_t::replace);
  for (std::string_view rest = text; !rest.empty();) {
    const ssize_t sent = send(socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) break;
    rest.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  shutdown(socket.get(), SHUT_WR);
}

}  // namespace

ControlServer::ControlServer(const std::filesystem::path& dir) : listener_(open_socket(dir, bind)) {
  if (!listener_ || listen(fd(), SOMAXCONN) != 0)
    fail_errno("cannot listen on {}/{}", dir.string(), kSocketName);
}

void ControlServer::serve_one(const std::function<Json(const Json&)>& handle) {
  const Fd connection(accept4(fd(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!connection) return;
  set_timeout(connection.get(), kRequestTimeout);
  Json reply;
  try {
    reply["result"] = handle(Json::parse(read_to_end(connection.get())));
  } catch (const std::exception& error) {
    reply = {{"error", error.what()}};
  }
  send_and_finish(connection, reply);
}

Json request(const std::filesystem::path& dir, const Json& message) {
  const Fd socket = open_socket(dir, connect);
  if (!socket) {
    if (access((dir / kSocketName).c_str(), W_OK) != 0 && errno == EACCES) {
      fail("the lab in {} is another user's", dir.string());
    }
    throw NotRunning(fmt::format("no lab is running in {}: start one with `tidecast lab up`", dir.string()));
  }
  send_and_finish(socket, message);
  const Json reply = Json::parse(read_to_end(socket.get()), nullptr, false);
  if (reply.contains("error")) fail("{}", reply["error"].get<std::string>());
  if (!reply.contains("result")) throw NotRunning(fmt::format("the lab in {} has ended", dir.string()));
  return reply["result"];
}

Fd lock_folder(const std::filesystem::path& dir, bool wait) {
  Fd folder(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) fail_errno("cannot open {}", dir.string());
  return flock(folder.get(), LOCK_EX | (wait ? 0 : LOCK_NB)) == 0 ? std::move(folder) : Fd();
}

std::filesystem::path tables_link(const std::filesystem::path& dir) { return dir / "tables"; }

void remove_leftovers(const std::filesystem::path& dir) {
  if (is_socket(dir / kSocketName)) remove(dir / kSocketName);
  std::error_code not_a_link;
  if (read_symlink(tables_link(dir), not_a_link).string().starts_with("/proc/")) remove(tables_link(dir));
}

}  // namespace tidecast::lab
