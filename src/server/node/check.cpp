#include "node/check.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/say.hpp"
#include "disk/contents.hpp"
#include "disk/durability.hpp"
#include "disk/inspect.hpp"
#include "link/link.hpp"
#include "link/xdp_redirect.hpp"
#include "node/catchup_address.hpp"
#include "node/cluster_file.hpp"
#include "node/held_ports.hpp"
#include "node/holds.hpp"
#include "node/needs.hpp"
#include "node/secrets.hpp"
#include "partner/access.hpp"
#include "replication/capacity.hpp"
#include "replication/membership.hpp"
#include "table/files.hpp"
#include "table/table.hpp"

namespace tidecast::node {
namespace {

namespace fs = std::filesystem;

void check_contents(const config::Config& config) {
  for (const fs::path& file : fs::directory_iterator(config.data)) {
    if (fs::is_regular_file(file) && ::access(file.c_str(), R_OK | W_OK) != 0 && errno != ENOENT)
      fail_errno("cannot use {}", file.string());
  }
  try {
    if (!disk::Folder(config.data, disk::Folder::Access::read).is_used()) return;
  } catch (const Error&) {
    return;  // The node is running, and watches its own files.
  }
  disk::inspect(config.data, [](std::string_view, const std::string&) {});
}

// Where the running node holds the port, only the address is tried.
Address port_to_try(const config::Config& config, Address address, bool is_running) {
  if (is_running && HeldPorts(config).may_hold(address)) address.port = 0;
  return address;
}

bool covers(const Address& wide, const Address& other) {
  return wide && wide.port == other.port &&
         (wide.ip == other.ip || (wide.is_wildcard() && (!wide.is_v4() || other.is_v4())));
}

using Ports = std::vector<std::pair<std::string_view, Address>>;  // Each with its use.

// Either of two is enough. Returns where they give catch-up.
Ports check_interfaces(const config::Config& config, bool is_running) {
  Ports ports;
  bool has_one_failed = config.interface_b.empty();
  for (const auto& [interface, catchup] : {std::pair(config.interface, config.catchup.listen),
                                           std::pair(config.interface_b, config.catchup.listen_b)}) {
    try {
      if (interface.empty()) continue;
      link::find_interface(config.link, interface);
      const Address address = locate_catchup(interface, catchup);
      bind_to(port_to_try(config, address, is_running));
      ports.emplace_back("catch-up", address);
    } catch (const Error& error) {
      if (std::exchange(has_one_failed, true)) throw;
      say("warning: {}\n", error.what());
    }
  }
  return ports;
}

void check_ports(const config::Config& config, bool is_running) {
  Ports ports = check_interfaces(config, is_running);
  const auto add = [&](std::string_view setting, const Address& address) {
    for (const auto& [use, other] : ports) {
      if (covers(address, other) || covers(other, address))
        fail("{} and {} cannot share port {}: give each its own", setting, use, address.port);
    }
    config::bind_port(config, port_to_try(config, address, is_running));
    ports.emplace_back(setting, address);
  };
  if (!config.clients.listen_fd) add("`clients.listen`", config.clients.listen);
  if (config.metrics.listen) add("`metrics.listen`", config.metrics.listen);
}

void check_xdp() try { link::try_xdp_rights(); } catch (const Error& error) {
  fail(
      "{}. If the node gets them from its unit, run this check under that unit with `systemctl reload "
      "tidecast`, or as root if the node is stopped",
      error.what());
}

// What the settings must have in common with a voter's folder.
void check_against_folder(const config::Config& config, bool is_running) {
  const fs::path promise_file = config.data / "promise";
  if (!fs::exists(promise_file)) return;
  const log::Promise promise = disk::PromiseFile(promise_file, wal::File::Mode::read).promise();
  replication::expect_named_cluster(config.cluster, promise.cluster, !promise.is_member && !promise.founded);
  if (is_running) return;
  const disk::Folder folder(config.data, disk::Folder::Access::read);
  replication::expect_room_for(config.memory, disk::Contents(folder).find_end().capacity);
}

// The other site need not be up, so only this host's files and kernel are tried.
void check_site(const config::Site& site) {
  if (!site.password_file.empty()) resp::require_private(site.password_file);
  if (const client::Access access = partner::access_of(site); !access.tls_ca.empty())
    client::check_authority(access.tls_ca);

  constexpr std::uint64_t kWantedBuffer = 32 << 20;
  for (const char* name : {"tcp_wmem", "tcp_rmem"}) {
    std::uint64_t least = 0, usual = 0, most = kWantedBuffer;
    std::ifstream(fs::path("/proc/sys/net/ipv4") / name) >> least >> usual >> most;
    if (most >= kWantedBuffer) continue;
    say("warning: net.ipv4.{} limits copying between sites to under {} MB a second at a round trip of 20 ms. "
        "Raise its last number to {}.\n",
        name, most * (1s / 20ms) / 1'000'000, kWantedBuffer);
  }
}

}  // namespace

void check_data(const config::Config& config) {
  fs::path existing = fs::absolute(config.data);
  for (; !fs::exists(existing); existing = existing.parent_path()) {
    if (fs::is_symlink(existing))
      fail("{} is a link that leads nowhere: is the disk of `data` mounted?", existing.string());
  }
  if (!config.storage.allow_volatile) disk::require_durable(config.data);
  if (!Fd(::open(existing.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC | O_DIRECT, 0600)))
    fail_errno("cannot use the folder {} for `data`, with direct I/O", existing.string());
  if (fs::exists(config.data)) check_contents(config);
}

void check(const config::Config& config) {
  frame::Keyring::load(config.key_file, config.node);
  if (config.node >= kVoters && !frame::Keyring::load(config.key_file).is_replicas)
    say("warning: this plain replica holds the voters' key: give it the file that `keygen --replica-of` "
        "makes\n");
  const resp::Credentials credentials(config.clients);
  if (credentials.tls) {
    require_valid(*credentials.tls, config.clients);
    if (credentials.tls->naming(config.clients.listen) == resp::TlsContext::Naming::no_address)
      say("warning: the certificate names no IP address, so clients must list every node by its host name\n");
  }
  if (config.node < kVoters) check_data(config);
  if (config.node < kVoters && !config.site.partner.empty()) check_site(config.site);
  bound_cluster(config);

  const std::optional<table::Identity> in_use = table::check_path(config.table, config.table_group);
  expect_memory(config);
  const std::optional<HeldPorts::Running> running = HeldPorts(config).running();
  // A node that is still starting shows only its table, whose slots follow its ceiling.
  const std::uint64_t slots =
      table::Storage::identity_for(table::Table::limit(config.table_size().ceiling)).slots;
  const bool shrinks = running
                           ? config.memory < running->memory
                           : in_use && in_use->version == table::Identity::kVersion && slots < in_use->slots;
  const bool is_running = in_use || running;
  if (config.link == link::Type::xdp && !(running && running->link == link::Type::xdp)) check_xdp();
  check_ports(config, is_running);
  if (config.node < kVoters) check_against_folder(config, is_running);
  // The capacity is in the running node's log, and may be as much as its memory.
  if (shrinks) {
    fail(
        "`memory` is less than the running node has, and it cannot start with less than the cluster's "
        "capacity. "
        "Raise it, unless `tidecast status` shows a capacity of {} bytes or less",
        config.memory);
  }
  HoldSignals::of_this_machine(config.machine.vmclock).require_enough_for(config);
  expect_disk(config);
  for (const std::string& shortage : shortages(config, is_running)) say("warning: {}\n", shortage);
}

}  // namespace tidecast::node
