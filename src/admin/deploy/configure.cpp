#include "deploy/configure.hpp"

#include <fmt/ranges.h>
#include <sched.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <fstream>
#include <map>
#include <span>
#include <sstream>

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "base/password_file.hpp"
#include "base/random.hpp"
#include "base/say.hpp"
#include "base/text.hpp"
#include "base/units.hpp"
#include "config/config.hpp"
#include "config/section.hpp"
#include "deploy/authority.hpp"
#include "deploy/cores.hpp"
#include "deploy/edits.hpp"
#include "frame/keys.hpp"
#include "resp/passwords.hpp"
#include "resp/stamp.hpp"
#include "resp/stop_locks.hpp"
#include "table/table.hpp"

namespace tidecast::deploy {
namespace {

namespace fs = std::filesystem;

// The login of commands that run on a node's host. Its prefix leaves it no key to read.
constexpr std::string_view kHostUser = "host-status";
// A node's folder links to these, so that it never holds an old copy.
constexpr std::array kShared{"cluster.key", "passwords", "ca.pem", "host-status.password", "host-status.env"};
// Only a voter's folder links to these.
constexpr const char *kPartnerPassword = "partner.password", *kPartnerAuthority = "partner-ca.pem";
constexpr const char *kPartnerSettings = "partner.toml", *kPrefixFile = "cluster.prefix";
constexpr std::string_view kPartnersMark =
    "# The next one is the partner's, and `configure --partner` replaces it.\n";
constexpr const char* kSubject = "Tidecast node ";

std::string read_file(const fs::path& file) {
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  return {std::istreambuf_iterator<char>(stream), {}};
}

void write_file(const fs::path& file, std::string_view text) {
  if (!(std::ofstream(file) << text << std::flush)) fail_errno("cannot write {}", file.string());
}

struct NewFile {
  fs::path name;
  std::string text;
};

// A later run takes whatever it finds for whole. So a failure leaves no part of a file, and a full disk
// leaves all or none of those that belong together.
void replace_files(const std::vector<NewFile>& files) {
  const auto draft_of = [](const fs::path& file) { return fs::weakly_canonical(file) += ".new"; };
  try {
    for (const auto& [name, text] : files) write_file(draft_of(name), text);
  } catch (const Error&) {
    for (const NewFile& file : files) fs::remove(draft_of(file.name));
    throw;
  }
  for (const NewFile& file : files) fs::rename(draft_of(file.name), fs::weakly_canonical(file.name));
}

void replace_file(const fs::path& file, std::string text) { replace_files({{file, std::move(text)}}); }

std::string random_hex() {
  return fmt::format("{:02x}",
                     fmt::join(unpredictable<std::array<std::uint8_t, resp::kGeneratedPasswordBytes>>(), ""));
}

// Returns its line for the passwords file, and the file of its password.
std::pair<std::string, NewFile> make_user(const fs::path& folder, std::string_view user,
                                          std::string_view role) {
  const std::string password = random_hex();
  return {fmt::format("{} {} {}", user, role, resp::hash_password(random_hex(), password)),
          {folder / fmt::format("{}.password", user), password + "\n"}};
}

void complete_passwords(const fs::path& folder) {
  const fs::path file = folder / "passwords";
  if (!fs::exists(file)) {
    const auto [ops, of_ops] = make_user(folder, "ops", "admin");
    const auto [writer, of_writer] = make_user(folder, "writer", "write");
    const auto [reader, of_reader] = make_user(folder, "reader", "read");
    fs::remove(folder / fmt::format("{}.password", kHostUser));
    replace_files({of_ops, of_writer, of_reader, {file, fmt::format("{}\n{}\n{}\n", ops, writer, reader)}});
  }
  const resp::Passwords passwords(file);
  // With its password still here, a missing line is a revocation.
  if (!fs::exists(folder / fmt::format("{}.password", kHostUser)) &&
      passwords.role_of(kHostUser) == resp::Role::none) {
    const auto [line, password] = make_user(folder, kHostUser, "read");
    replace_files(
        {password,
         {file, fmt::format("{}{} read={}\n", resp::stamped(file), line, resp::StopLocks::kGrant)}});
  }
  replace_file(file, resp::stamped(file));
}

// A new one would cut the next host that is deployed off from the rest, or lock its clients out.
void require_no_lost_secret(const fs::path& folder, bool has_nodes) {
  const auto require_if = [&](bool was_made, const char* name) {
    if (!was_made || fs::exists(folder / name)) return;
    fail(
        "{} is missing, and hosts may still use it: put it back from a backup or from a host. Only for a new "
        "cluster, give a new --out",
        (folder / name).string());
  };
  require_if(has_nodes, "cluster.key");
  require_if(has_nodes, "passwords");
  require_if(fs::exists(folder / "ca.key"), "ca.pem");
  require_if(fs::exists(folder / "ca.pem"), "ca.key");
}

// Empty if it is not known: a key that is already here may be that of a cluster which drew its own id.
std::string choose_prefix(const fs::path& folder, const std::string& cluster) {
  const fs::path file = folder / kPrefixFile;
  if (const auto id = parse_cluster_id(cluster)) return to_string(*id);
  if (!cluster.empty() && cluster != "new")
    fail("--cluster must be `new`, or the 16 hex digits of the id that `tidecast status` shows");
  if (!fs::exists(file)) {
    const bool is_new = cluster == "new" || !fs::exists(folder / "cluster.key");
    return is_new ? random_hex().substr(0, kClusterPrefixDigits) : "";
  }
  if (cluster == "new") {
    fail(
        "{} already names a cluster, which new nodes would no longer join. Leave out --cluster, or delete "
        "that file if you are founding another cluster",
        file.string());
  }
  std::string prefix;
  std::istringstream(std::string(without_byte_order_mark(read_file(file)))) >> prefix;
  if (!is_cluster_prefix(prefix))
    fail("{} is damaged: give --cluster with the id that `tidecast status` shows", file.string());
  return prefix;
}

void tell_of_prefix(const toml::table& common) {
  if (common.contains("cluster")) return;
  if (const auto prefix = common["cluster_prefix"].value<std::string>()) {
    say("A new node joins only a cluster whose id begins with {}. A restore or a recovery makes another id, "
        "which you must then give as --cluster.\n",
        *prefix);
  } else {
    say("warning: these settings name no cluster, so a new node may follow a drill. Give --cluster with the "
        "id "
        "that `tidecast status` shows, or `--cluster new` if the cluster has yet to be founded.\n");
  }
}

// Only a node's own host can tell whether it needs either setting.
void tell_of_holds(const toml::table& common) {
  if (common.at_path("machine.never_held") || common.at_path("timers.confirm_reads")) return;
  say("A node in a virtual machine starts only if it has /dev/vmclock0 and the clock source tsc, which show "
      "that it "
      "was paused, migrated or restored. Otherwise put one of these lines in --settings:\n"
      "  timers.confirm_reads = true  # Each read waits for a round trip to the primary.\n"
      "  machine.never_held = true    # You state that none of those happens while a node runs.\n");
}

void make_missing_secrets(const fs::path& folder) {
  if (!fs::exists(folder / "cluster.key")) frame::generate_key_file(folder / "cluster.key");
  complete_passwords(folder);
  if (!fs::exists(folder / "ca.pem")) {
    const Certified authority = make_authority();
    replace_files({{folder / "ca.key", authority.key}, {folder / "ca.pem", authority.certificate}});
  }
  replace_file(folder / "replica.key", frame::Keyring::load(folder / "cluster.key", 0).for_replicas().text());
}

void lay_over(toml::table& base, const toml::table& top) {
  for (const auto& [key, value] : top) {
    if (value.is_table() && base[key].is_table()) {
      lay_over(*base[key].as_table(), *value.as_table());
    } else {
      base.insert_or_assign(key, value);
    }
  }
}

fs::path own_settings_of(const fs::path& site, NodeId node) {
  return site / fmt::format("node-{}.toml", node);
}

toml::table read_overrides(const fs::path& file) {
  toml::table overrides = config::parse_file(file);
  if (overrides.at_path("clients.listen"))
    fail("{} sets clients.listen, which the list of hosts gives", file.string());
  return overrides;
}

// The settings that go to several nodes.
struct Common {
  toml::table of_voters, of_all;
};

fs::path folder_of(const fs::path& site, NodeId node) { return site / fmt::format("node-{}", node); }

// Zero unless it is a size. Loading the settings says what is wrong with it.
std::uint64_t size_in(const toml::table& settings, std::string_view key) try {
  const auto setting = settings[key];
  return setting.is_string() ? parse_size(setting.ref<std::string>()) : setting.value_or<std::uint64_t>(0);
} catch (const Error&) {
  return 0;
}

// Another ceiling costs a node its kept table, so the earlier one stays while `memory` grows under it.
void add_ceiling(toml::table& settings, const fs::path& earlier_file) {
  const toml::table earlier = fs::exists(earlier_file) ? config::parse_file(earlier_file) : toml::table{};
  const std::uint64_t memory = size_in(settings, "memory"), ceiling = size_in(earlier, "memory_ceiling");
  const bool stays = size_in(earlier, "memory") <= memory && memory <= ceiling;
  const std::uint64_t twice = 2 * std::min(memory, table::Table::kMaxCapacity / 2);
  settings.insert("memory_ceiling", std::to_string(stays ? ceiling : twice));
}

toml::table settings_of(const Host& host, const Options& options, const Common& common) {
  if (host.interface.empty() && options.interface.empty())
    fail("give --interface, or name the interface of {} after its address", host.name);
  toml::table settings{{"key_file", "cluster.key"},
                       {"table", "/run/tidecast/table"},
                       {"table_group", "tidecast-readers"},
                       {"memory", options.memory},
                       {"clients", toml::table{{"listen", host.clients.to_string()},
                                               {"passwords_file", "passwords"},
                                               {"tls_certificate", "node.pem"},
                                               {"tls_key", "node.key"}}}};
  if (host.node < kVoters) settings.insert("data", "/var/lib/tidecast/data");
  if (host.node >= kVoters) settings.insert("cluster_file", "/var/lib/tidecast/cluster");
  if (host.node < kVoters) lay_over(settings, common.of_voters);
  if (!options.cores.empty()) lay_over(settings, deal_cores(options.cores, host.node < kVoters));
  lay_over(settings, common.of_all);
  if (const fs::path own = own_settings_of(options.folder, host.node); fs::exists(own))
    lay_over(settings, read_overrides(own));
  add_ceiling(settings, folder_of(options.folder, host.node) / "node.toml");
  settings.insert_or_assign("node", host.node);
  settings.insert_or_assign("interface", host.interface.empty() ? options.interface : host.interface);
  return settings;
}

// The nodes' settings are the record of which host has which number.
std::map<NodeId, Address> numbered_addresses(const fs::path& site) {
  std::map<NodeId, Address> addresses;
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    const fs::path file = folder_of(site, node) / "node.toml";
    if (!fs::exists(file)) continue;
    if (const auto listen = config::parse_file(file)["clients"]["listen"].value<std::string>())
      addresses[node] = Address::parse(*listen);
  }
  return addresses;
}

// The entry of the list that an earlier node has become: by its address, or else by its host with a new port.
const Host* successor_of(NodeId node, const std::map<NodeId, Address>& earlier,
                         const std::vector<Host>& hosts) {
  const Host* found = nullptr;
  for (const Host& host : hosts) {
    if (host.clients == earlier.at(node)) return &host;
    const auto before = earlier.find(host.node);
    const bool stays_another =
        host.node != node && before != earlier.end() && before->second.ip == host.clients.ip;
    if (host.clients.ip == earlier.at(node).ip && !stays_another && (!found || host.node == node))
      found = &host;
  }
  return found;
}

void require_same_numbers(const std::vector<Host>& hosts, const fs::path& site) {
  const std::map<NodeId, Address> earlier = numbered_addresses(site);
  for (const auto& [node, address] : earlier) {
    const Host* host = successor_of(node, earlier, hosts);
    if (!host || host->node == node) continue;
    fail(
        "{} is node {}, and this list would make it node {}. Put a new host, or `-` for a replica, in the "
        "place of one "
        "that has left. To renumber this host on purpose, delete {}",
        address.to_string(), node, host->node, folder_of(site, node).string());
  }
}

toml::table partner_settings(const fs::path& site, const fs::path& partner) {
  const std::map<NodeId, Address> addresses = numbered_addresses(partner);
  toml::array voters;
  for (NodeId voter = 0; voter < kVoters; ++voter) {
    if (!addresses.contains(voter))
      fail("{} has no voter {}: --partner takes a folder that `configure` wrote", partner.string(), voter);
    voters.push_back(addresses.at(voter).to_string());
  }
  if (fs::equivalent(site, partner)) fail("--partner must be the other site's folder, and --out this site's");
  const auto both_have = [&](const char* name) {
    return fs::exists(site / name) && fs::exists(partner / name);
  };
  if (both_have("cluster.key") && read_file(site / "cluster.key") == read_file(partner / "cluster.key"))
    fail("each site needs a cluster key of its own: give the new site a new --out, and not a copy");
  if (both_have(kPartnerPassword) &&
      read_password(site / kPartnerPassword) != read_password(partner / kPartnerPassword)) {
    fail("the two sites' {} differ: copy the one that is in use over the other", kPartnerPassword);
  }
  return toml::table{
      {"site",
       toml::table{{"partner", voters}, {"password_file", kPartnerPassword}, {"tls_ca", kPartnerAuthority}}}};
}

// A client has one password and one file of authorities, whichever site serves it. So a new site takes its
// partner's. The users are linked, so that a later change or revocation holds for both.
void share_secrets(const fs::path& site, const fs::path& partner) {
  if (!fs::exists(site / "passwords")) {
    for (const fs::path& file : fs::directory_iterator(partner)) {
      const fs::path name = file.filename();
      if (name != "passwords" && (name.extension() != ".password" || name == kPartnerPassword)) continue;
      fs::remove(site / name);
      fs::create_symlink(fs::relative(file, site), site / name);
    }
  }
  if (fs::exists(site / "ca.pem")) return;
  replace_files(
      {{site / "ca.key", read_file(partner / "ca.key")}, {site / "ca.pem", read_file(partner / "ca.pem")}});
}

// Its ca.pem without what it took from its partner, or the two would hand an old authority back and forth.
std::string own_authorities(const fs::path& site) {
  constexpr std::string_view kEnd = "-----END CERTIFICATE-----\n";
  std::string text = read_file(site / "ca.pem");
  for (std::size_t at = 0; (at = text.find(kPartnersMark, at)) != std::string::npos;) {
    const std::size_t end = text.find(kEnd, at);
    text.erase(at, end == std::string::npos ? kPartnersMark.size() : end + kEnd.size() - at);
  }
  return text;
}

// The first certificate stays the one that signs.
void trust_partners_authorities(const fs::path& site, const fs::path& partner) {
  std::string text = own_authorities(site);
  if (!text.ends_with('\n')) text += '\n';
  const std::vector<std::string> known = certificates_in(text);
  for (const std::string& certificate : certificates_in(own_authorities(partner))) {
    if (std::ranges::count(known, certificate) == 0) text.append(kPartnersMark).append(certificate);
  }
  replace_file(site / "ca.pem", text);
  replace_file(site / kPartnerAuthority, text);
}

// Only a person can tell which of two sets of users the clients have.
void tell_of_other_users(const fs::path& site, const fs::path& partner) {
  if (resp::Passwords(site / "passwords").fingerprint() ==
      resp::Passwords(partner / "passwords").fingerprint())
    return;
  say("warning: {} and {} hold different users, so clients cannot log in after a move: see \"One set of "
      "users\" "
      "in guide/two-sites.md.\n",
      (site / "passwords").string(), (partner / "passwords").string());
}

// The two sites share one password, so that either can be configured first.
void introduce_partner(const fs::path& site, const fs::path& partner, const toml::table& settings) {
  trust_partners_authorities(site, partner);
  if (!fs::exists(site / kPartnerPassword)) {
    const bool is_made = fs::exists(partner / kPartnerPassword);
    const std::string password = is_made ? read_password(partner / kPartnerPassword) : random_hex();
    const fs::path file = site / "passwords";
    const NewFile own{site / kPartnerPassword, password + "\n"};
    if (resp::Passwords(file).check("partner", password) == resp::Role::partner) {
      replace_files({own});
    } else {
      if (resp::Passwords(file).role_of("partner") != resp::Role::none)
        fail("{} already has a user named partner: rename or remove it", file.string());
      replace_files({{file, fmt::format("{}partner partner {}\n", read_file(file),
                                        resp::hash_password(random_hex(), password))},
                     own});
      replace_file(file, resp::stamped(file));
    }
  }
  replace_file(site / kPartnerSettings, (std::ostringstream() << settings << '\n').str());
}

fs::path source_of(std::string_view name, NodeId node) {
  return name == "cluster.key" && node >= kVoters ? "replica.key" : name;
}

// Also in the folders of hosts that have left the list.
void link_shared_files(const fs::path& site) {
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    if (!fs::exists(folder_of(site, node))) continue;
    std::vector<const char*> names(kShared.begin(), kShared.end());
    if (node < kVoters && fs::exists(site / kPartnerSettings))
      names.insert(names.end(), {kPartnerPassword, kPartnerAuthority});
    for (const char* name : names) {
      fs::remove(folder_of(site, node) / name);
      fs::create_symlink(".." / source_of(name, node), folder_of(site, node) / name);
    }
  }
}

// A link would take the place of such a copy, and of any revocation in it.
void require_no_other_copies(const fs::path& site) {
  for (NodeId node = 0; node < kMaxNodes; ++node) {
    for (const char* name : {"cluster.key", "passwords"}) {
      const fs::path copy = folder_of(site, node) / name;
      if (!fs::is_regular_file(fs::symlink_status(copy))) continue;
      const auto is_copy_of = [&](const fs::path& file) {
        return fs::exists(file) && read_file(copy) == read_file(file);
      };
      if (!is_copy_of(site / name) && !is_copy_of(site / source_of(name, node)))
        fail("{} is not the same as {}, which is the only source: make that one right, and delete {}",
             copy.string(), (site / name).string(), (site / "node-*" / name).string());
    }
  }
}

// One that this command did not make is kept, so it must not pass to the host that takes another's place.
void require_no_inherited_certificate(const std::vector<Host>& hosts, const fs::path& site,
                                      const Certified& authority) {
  const std::map<NodeId, Address> earlier = numbered_addresses(site);
  for (const Host& host : hosts) {
    const fs::path file = folder_of(site, host.node) / "node.pem";
    if (!earlier.contains(host.node) || earlier.at(host.node).ip == host.clients.ip || !fs::exists(file))
      continue;
    const std::string certificate = read_file(file);
    if (is_own(certificate, authority, kSubject) || is_for(certificate, host.ip(), host.name)) continue;
    fail(
        "{} is the certificate of node {}'s former host. Replace it and node.key with ones for {}, or delete "
        "it, and this command makes one",
        file.string(), host.node, host.ip());
  }
}

void require_no_lost_edit(const Host& host, const Options& options, const Common& common) {
  const fs::path file = folder_of(options.folder, host.node) / "node.toml";
  std::vector<std::string> undone = edits_undone(file, settings_of(host, options, common));
  // Moving this one to the node's own file would tie that node to the old cluster.
  if (!options.cluster.empty()) std::erase(undone, "cluster_prefix");
  if (undone.empty()) return;
  fail(
      "{} may have been edited, and this would undo its {}. Put that node's own settings in {}, or undo the "
      "edit. Change no option in the run that follows",
      file.string(), fmt::join(undone, ", "), own_settings_of(options.folder, host.node).string());
}

void write_node(const Host& host, const Options& options, const Common& common, const Certified& authority) {
  const fs::path folder = folder_of(options.folder, host.node);
  // Settings that are refused leave the old ones. Which cores the host has, only `serve --check` can tell.
  write_file(folder / "node.toml.new", with_checksum(settings_of(host, options, common)));
  config::load(folder / "node.toml.new", CPU_SETSIZE);
  fs::rename(folder / "node.toml.new", folder / "node.toml");
  const std::string found = fs::exists(folder / "node.pem") ? read_file(folder / "node.pem") : "";
  if (!found.empty() && !is_own(found, authority, kSubject)) {
    if (certificates_in(found).empty())
      fail("{} holds no certificate in PEM: mend it, or delete it and this command makes one",
           (folder / "node.pem").string());
    say("{} is not from this command, so it is kept and not renewed.\n", (folder / "node.pem").string());
    return;
  }
  const std::string names = "IP:" + host.ip() + (host.name == host.ip() ? "" : ",DNS:" + host.name);
  const Certified own = certify(authority, kSubject + std::to_string(host.node), names);
  replace_files({{folder / "node.key", own.key}, {folder / "node.pem", own.certificate}});
}

std::string shell_word(const std::string& text) {
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return word + "'";
}

// For a shell, in which `folder` holds the authority and the user's password.
std::string environment(const std::vector<Host>& hosts, std::string_view user, const fs::path& folder) {
  std::vector<std::string> voters;
  for (const Host& host : std::span(hosts).first(kVoters)) voters.push_back(host.clients.to_string());
  return fmt::format(
      "export TIDECAST_SERVER={}\nexport TIDECAST_TLS_CA={}\nexport TIDECAST_USER={}\n"
      "export TIDECAST_PASSWORD_FILE={}\n",
      shell_word(fmt::to_string(fmt::join(voters, ","))), shell_word(folder / "ca.pem"), user,
      shell_word(folder / fmt::format("{}.password", user)));
}

}  // namespace

void configure(const std::vector<Host>& hosts, const Options& options) {
  Common common;
  if (!options.settings.empty()) common.of_all = read_overrides(options.settings);
  const fs::path folder = fs::absolute(options.folder);
  ::umask(S_IRWXG | S_IRWXO);
  fs::create_directories(folder);
  require_same_numbers(hosts, folder);
  require_no_other_copies(folder);
  const bool has_nodes = !numbered_addresses(folder).empty();
  require_no_lost_secret(folder, has_nodes);
  const bool has_partner = !options.partner.empty();
  if (has_partner) {
    common.of_voters = partner_settings(folder, options.partner);
  } else if (fs::exists(folder / kPartnerSettings)) {
    common.of_voters = config::parse_file(folder / kPartnerSettings);
  }
  const std::string prefix = choose_prefix(folder, options.cluster);
  if (!prefix.empty()) common.of_all.insert("cluster_prefix", prefix);
  for (const Host& host : hosts) require_no_lost_edit(host, options, common);

  if (!prefix.empty()) replace_file(folder / kPrefixFile, prefix + "\n");
  for (const Host& host : hosts) fs::create_directory(folder_of(folder, host.node));
  if (has_partner && !has_nodes) share_secrets(folder, options.partner);
  make_missing_secrets(folder);
  if (has_partner) introduce_partner(folder, options.partner, common.of_voters);
  link_shared_files(folder);
  const Certified authority{read_file(folder / "ca.pem"), read_file(folder / "ca.key")};
  require_no_inherited_certificate(hosts, folder, authority);
  for (const Host& host : hosts) write_node(host, options, common, authority);
  replace_file(folder / "ops.env", environment(hosts, "ops", folder));
  replace_file(folder / fmt::format("{}.env", kHostUser), environment(hosts, kHostUser, "/etc/tidecast"));
  tell_of_prefix(common.of_all);
  tell_of_holds(common.of_all);
  if (has_partner) tell_of_other_users(folder, options.partner);
}

}  // namespace tidecast::deploy
