#include "node/check.hpp"

#include <fcntl.h>
#include <grp.h>

#include "disk/contents.hpp"
#include "disk/durability.hpp"
#include "link/link.hpp"
#include "node/secrets.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

void require_writable(const fs::path& folder, int flags, std::string_view purpose) {
  if (!Fd(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC | flags, 0600)))
    fail_errno("cannot use the folder {} for {}", folder.string(), purpose);
}

void check_contents(const config::Config& config) {
  for (const fs::path& file : fs::directory_iterator(config.data)) {
    if (fs::is_regular_file(file) && ::access(file.c_str(), R_OK | W_OK) != 0 && errno != ENOENT)
      fail_errno("cannot use {}", file.string());
  }
  std::optional<disk::Folder> folder;
  try {
    folder.emplace(config.data, disk::Folder::Access::read);
  } catch (const Error&) {
    return;  // The node is running, and watches its own files.
  }
  if (folder->is_used()) const disk::Contents contents(*folder);
}

// Either of two is enough.
void check_interfaces(const config::Config& config) {
  bool has_one_failed = config.interface_b.empty();
  for (const std::string& interface : {config.interface, config.interface_b}) {
    try {
      if (!interface.empty()) link::find_interface(config.link, interface);
    } catch (const Error& error) {
      if (std::exchange(has_one_failed, true)) throw;
      fmt::print(stderr, "warning: {}\n", error.what());
    }
  }
}

}  // namespace

void check_data(const config::Config& config) {
  fs::path existing = fs::absolute(config.data);
  while (!fs::exists(existing)) existing = existing.parent_path();
  if (!config.storage.allow_volatile) disk::require_durable(config.data);
  require_writable(existing, O_DIRECT, "`data`, with direct I/O");
  if (fs::exists(config.data)) check_contents(config);
}

void check(const config::Config& config) {
  frame::Keyring::load(config.key_file);
  const resp::Credentials credentials(config.clients);
  if (credentials.tls) require_valid(*credentials.tls, config.clients.tls_certificate);
  if (config.node < kVoters) check_data(config);
  require_writable(fs::absolute(config.table).parent_path(), 0, "`table`");
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread.
  if (!config.table_group.empty() && ::getgrnam(config.table_group.c_str()) == nullptr)
    fail("there is no group named {:?} to read the table", config.table_group);
  check_interfaces(config);
}

}  // namespace tidecast::node
