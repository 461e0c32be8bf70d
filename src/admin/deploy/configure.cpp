#include "deploy/configure.hpp"

#include <fmt/ranges.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "base/random.hpp"
#include "config/config.hpp"
#include "config/section.hpp"
#include "deploy/authority.hpp"
#include "frame/keys.hpp"
#include "resp/passwords.hpp"

namespace tidecast::deploy {
namespace {

namespace fs = std::filesystem;

std::string read_file(const fs::path& file) {
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  return {std::istreambuf_iterator<char>(stream), {}};
}

void write_file(const fs::path& file, std::string_view text) {
  if (!(std::ofstream(file) << text << std::flush)) fail_errno("cannot write {}", file.string());
}

std::string random_hex() {
  return fmt::format("{:02x}", fmt::join(unpredictable<std::array<std::uint8_t, 24>>(), ""));
}

void make_passwords(const fs::path& folder) {
  std::string lines;
  for (const auto& [user, role] : {std::pair{"ops", "admin"}, {"writer", "write"}, {"reader", "read"}}) {
    const std::string password = random_hex();
    write_file(folder / fmt::format("{}.password", user), password + "\n");
    lines += fmt::format("{} {} {}\n", user, role, resp::hash_password(random_hex(), password));
  }
  write_file(folder / "passwords", lines);
}

void make_missing_secrets(const fs::path& folder) {
  if (!fs::exists(folder / "cluster.key")) frame::generate_key_file(folder / "cluster.key");
  if (!fs::exists(folder / "passwords")) make_passwords(folder);
  if (!fs::exists(folder / "ca.pem")) {
    const Certified authority = make_authority();
    write_file(folder / "ca.key", authority.key);
    write_file(folder / "ca.pem", authority.certificate);
  }
  frame::Keyring::load(folder / "cluster.key");
  const resp::Passwords passwords(folder / "passwords");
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

std::string settings_of(const Host& host, const Options& options, const toml::table& common) {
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
  lay_over(settings, common);
  settings.insert_or_assign("node", host.node);
  settings.insert_or_assign("interface", host.interface.empty() ? options.interface : host.interface);
  return (std::ostringstream() << settings << '\n').str();
}

void write_node(const Host& host, const Options& options, const toml::table& common,
                const Certified& authority) {
  const fs::path folder = options.folder / fmt::format("node-{}", host.node);
  fs::create_directory(folder);
  write_file(folder / "node.toml", settings_of(host, options, common));
  config::load(folder / "node.toml");
  for (const char* name : {"cluster.key", "passwords"})
    write_file(folder / name, read_file(options.folder / name));
  const std::string names = "IP:" + host.ip() + (host.name == host.ip() ? "" : ",DNS:" + host.name);
  const Certified own = certify(authority, fmt::format("Tidecast node {}", host.node), names);
  write_file(folder / "node.key", own.key);
  write_file(folder / "node.pem", own.certificate);
}

std::string shell_word(const std::string& text) {
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return word + "'";
}

}  // namespace

void configure(const std::vector<Host>& hosts, const Options& options) {
  const toml::table common = options.settings.empty() ? toml::table{} : config::parse_file(options.settings);
  const fs::path folder = fs::absolute(options.folder);
  ::umask(S_IRWXG | S_IRWXO);
  fs::create_directories(folder);
  make_missing_secrets(folder);
  const Certified authority{read_file(folder / "ca.pem"), read_file(folder / "ca.key")};
  for (const Host& host : hosts) write_node(host, options, common, authority);
  write_file(folder / "ops.env",
             fmt::format("export TIDECAST_SERVER={}\nexport TIDECAST_TLS_CA={}\nexport "
                         "TIDECAST_USER=ops\nexport TIDECAST_PASSWORD_FILE={}\n",
                         shell_word(hosts.front().clients.to_string()), shell_word(folder / "ca.pem"),
                         shell_word(folder / "ops.password")));
}

}  // namespace tidecast::deploy
