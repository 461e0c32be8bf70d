#include "lab/namespaces.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>

#include <future>

#include "base/error.hpp"

namespace tidecast::lab {
namespace {

void write_control_file(const char* path, std::string_view text) {
  const Fd file(open(path, O_WRONLY | O_CLOEXEC));
  if (!file || write(file.get(), text.data(), text.size()) < 0) fail_errno("cannot write {}", path);
}

}  // namespace

void gain_privileges(const NetworkOptions& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  const uid_t user = geteuid();
  const gid_t group = getegid();
  if (user == 0) return;
  if (options.link == link::Type::xdp) fail("--link xdp needs root: run as root, or use --link packet");
  if (!options.trunks.empty()) fail("--trunk needs root, because the interface is not the lab's own");
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
    fail_errno("the lab needs root, or a kernel that lets users make user namespaces");
  }
  write_control_file("/proc/self/setgroups", "deny");
  write_control_file("/proc/self/uid_map", fmt::format("0 {} 1", user));
  write_control_file("/proc/self/gid_map", fmt::format("0 {} 1", group));
}

Fd make_network_namespace() {
  Fd network;
  in_network(-1, [&] {
    if (unshare(CLONE_NEWNET) == 0) network = Fd(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (!network) fail_errno("cannot make a network namespace (a container needs CAP_SYS_ADMIN)");
  });
  return network;
}

void in_network(int network, const std::function<void()>& job) {
  std::async(std::launch::async, [&] {
    if (network >= 0 && setns(network, CLONE_NEWNET) != 0) fail_errno("cannot enter a network namespace");
    job();
  }).get();
}

Fd make_huge_tmpfs() {
  const Fd context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  const auto set = [&](const char* key, const char* value) {
    return fsconfig(context.get(), FSCONFIG_SET_STRING, key, value, 0) == 0;
  };
  Fd mount;
  if (context && set("huge", "always") && set("size", "100%") && set("mode", "700") &&
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0) {
    mount = Fd(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  }
  if (!mount) fail_errno("cannot make a tmpfs with huge pages (name another place with --tables)");
  return mount;
}

std::filesystem::path path_of(const Fd& fd) { return fmt::format("/proc/{}/fd/{}", getpid(), fd.get()); }

}  // namespace tidecast::lab
