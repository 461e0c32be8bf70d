#include "resp/local_users.hpp"

#include <fcntl.h>
#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <pwd.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kDatabaseBytes = 1 << 20;  // For one entry: a group may have many members.

template <class Body>
struct Message {
  nlmsghdr header;
  Body body;
};

inet_diag_req_v2 describe(const Address& local, const Address& remote) {
  inet_diag_req_v2 request{.sdiag_family = AF_INET6, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U};
  request.id = {.idiag_sport = htons(local.port),
                .idiag_dport = htons(remote.port),
                .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  const std::size_t skipped = local.is_v4() ? 12 : 0;
  if (local.is_v4()) request.sdiag_family = AF_INET;
  std::memcpy(request.id.idiag_src, &local.ip[skipped], local.ip.size() - skipped);
  std::memcpy(request.id.idiag_dst, &remote.ip[skipped], remote.ip.size() - skipped);
  return request;
}

}  // namespace

LocalUsers::LocalUsers(const config::Config& config, int listener)
    : readers_(config.table_group),
      diagnostics_(config.clients.sock_diag_fd
                       ? fcntl(*config.clients.sock_diag_fd, F_DUPFD_CLOEXEC, 0)
                       : socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)),
      request_(unpredictable<std::uint32_t>()) {  // An inherited socket may hold an earlier process's answer.
  if (!owner_of(local_address(listener), {})) {
    fail(
        "the kernel does not say which user a client is: set clients.passwords_file, or if the port belongs "
        "to another network namespace, clients.sock_diag_fd");
  }
}

Visitor LocalUsers::identify(int socket) {
  const Address server = local_address(socket);
  const Address client = remote_address(socket);
  const auto user = client ? owner_of(client, server) : std::nullopt;
  if (!user) return {};
  const std::string name = fmt::format("uid {}", *user);  // No passwords file has a name with a space.
  // Not geteuid(), which may be of another user namespace than the answers are.
  if (user == 0 || user == owner_of(server, client)) return {Role::admin, name};
  return {is_reader(*user) ? Role::read : Role::none, name};
}

std::optional<uid_t> LocalUsers::owner_of(const Address& local, const Address& remote) {
  const Message<inet_diag_req_v2> question{{.nlmsg_len = sizeof question,
                                            .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                            .nlmsg_flags = NLM_F_REQUEST,
                                            .nlmsg_seq = ++request_},
                                           describe(local, remote)};
  if (send(diagnostics_.get(), &question, sizeof question, 0) < 0) return std::nullopt;
  Message<inet_diag_msg> answer{};
  do {
    if (recv(diagnostics_.get(), &answer, sizeof answer, MSG_DONTWAIT) < 0) return std::nullopt;
  } while (answer.header.nlmsg_seq != request_);
  // A socket that has been closed has no inode, and reads as root's. If there is none, the kernel answers
  // with whichever listens on that port.
  const inet_diag_msg& found = answer.body;
  if (answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || found.idiag_inode == 0 ||
      found.id.idiag_dport != htons(remote.port))
    return std::nullopt;
  return found.idiag_uid;
}

bool LocalUsers::is_reader(uid_t user) const {
  std::vector<char> strings(kDatabaseBytes);
  group readers{};
  group* found_group = nullptr;
  getgrnam_r(readers_.c_str(), &readers, strings.data(), strings.size(), &found_group);
  passwd account{};
  passwd* found_account = nullptr;
  getpwuid_r(user, &account, strings.data(), strings.size(), &found_account);
  if (!found_group || !found_account) return false;
  int count = NGROUPS_MAX;
  std::vector<gid_t> groups(count);
  groups.resize(std::max(0, getgrouplist(account.pw_name, account.pw_gid, groups.data(), &count)));
  return std::ranges::count(groups, readers.gr_gid) > 0;
}

}  // namespace tidecast::resp
