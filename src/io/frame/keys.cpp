#include "frame/keys.hpp"

#include <fcntl.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "base/fd.hpp"
#include "base/random.hpp"
#include "base/text.hpp"

namespace tidecast::frame {
namespace {

constexpr off_t kMaxFileBytes = 64 << 10;
constexpr std::string_view kReplicasMark = "replica ";

std::string read_private_file(const std::string& name) {
  const Fd file(::open(name.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) fail_errno("cannot open the key file {}", name);
  if (!S_ISREG(status.st_mode) || status.st_size > kMaxFileBytes)
    fail("{} is not a key file: make one with `tidecast keygen`", name);
  // Root may share a key with a service's group, as systemd does with credentials.
  const mode_t allowed = status.st_uid == 0 ? S_IRGRP : 0;
  if ((status.st_mode & (S_IRWXG | S_IRWXO) & ~allowed) != 0)
    fail("the key file {0} is open to other users: run `chmod 600 {0}`", name);
  std::string text(status.st_size, '\0');
  if (::read(file.get(), text.data(), text.size()) != status.st_size)
    fail_errno("cannot read the key file {}", name);
  return text;
}

std::optional<Secret> parse_key(std::string_view hex) {
  Secret key{};
  if (hex.size() != 2 * key.size()) return std::nullopt;
  for (std::size_t i = 0; i < key.size(); ++i) {
    const std::string_view digits = hex.substr(2 * i, 2);
    std::uint8_t value = 0;
    if (std::from_chars(digits.begin(), digits.end(), value, 16).ptr != digits.end()) return std::nullopt;
    key[i] = std::byte{value};
  }
  return key;
}

std::string_view without_comment_and_blanks(std::string_view line) {
  constexpr std::string_view kBlanks = " \t\r";
  line = line.substr(0, line.find('#'));
  line = line.substr(0, line.find_last_not_of(kBlanks) + 1);
  return line.empty() ? line : line.substr(line.find_first_not_of(kBlanks));
}

OSSL_PARAM octet_parameter(const char* name, Bytes bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::byte*>(bytes.data()), bytes.size());
}

}  // namespace

Keyring Keyring::load(const std::filesystem::path& file) {
  Keyring ring;
  std::istringstream lines(read_private_file(file));
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    std::string_view hex = without_comment_and_blanks(without_byte_order_mark(line));
    if (hex.empty()) continue;
    try {
      require_visible(hex);
      const bool is_replicas = hex.starts_with(kReplicasMark);
      if (is_replicas) hex.remove_prefix(kReplicasMark.size());
      if (std::exchange(ring.is_replicas, is_replicas) != is_replicas && !ring.keys.empty())
        fail("a file holds either cluster keys or replicas' keys, and not both");
      const std::optional<Secret> key = parse_key(hex);
      if (!key) fail("a key is 64 hex digits, as `tidecast keygen` writes");
      if (ring.find(Keyring{{*key}, is_replicas}.ids().front()) != nullptr)
        fail("this key has the same id as an earlier one: remove it, or make another");
      ring.keys.push_back(*key);
    } catch (const Error& error) {
      fail("{}:{}: {}", file.string(), number, error.what());
    }
  }
  if (ring.keys.empty()) fail("{} holds no key: make one with `tidecast keygen`", file.string());
  return ring;
}

Keyring Keyring::load(const std::filesystem::path& file, NodeId node) {
  Keyring ring = load(file);
  if (node >= kVoters) return ring.for_replicas();
  if (ring.is_replicas)
    fail("{} holds a plain replica's key, and a voter needs the cluster key", file.string());
  return ring;
}

Keyring Keyring::for_replicas() const {
  Keyring ring{keys, true};
  if (!is_replicas) std::ranges::transform(keys, ring.keys.begin(), replica_key);
  return ring;
}

std::vector<std::uint16_t> Keyring::ids() const {
  std::vector<std::uint16_t> ids(keys.size());
  std::ranges::transform(for_replicas().keys, ids.begin(), [](const Secret& key) {
    return tidecast::load<std::uint16_t>(derive(key, "key id", {}).data());
  });
  return ids;
}

const Secret* Keyring::find(std::uint16_t id) const {
  const std::vector<std::uint16_t> all = ids();
  const auto found = std::ranges::find(all, id);
  return found == all.end() ? nullptr : &keys[found - all.begin()];
}

std::string Keyring::text() const {
  std::string text;
  for (const std::uint16_t id : ids()) {
    text += fmt::format("{}{:02x}  # key id 0x{:04x}\n", is_replicas ? kReplicasMark : "",
                        fmt::join(*find(id), ""), id);
  }
  return text;
}

void generate_key_file(const std::filesystem::path& file) {
  write_key_file(file, {{unpredictable<Secret>()}});
}

void write_key_file(const std::filesystem::path& file, const Keyring& ring) {
  const std::string text = ring.text();
  const Fd out(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!out && errno == EEXIST) fail("{} exists, and a key is never overwritten", file.string());
  if (!out) fail_errno("cannot create the key file {}", file.string());
  const Fd folder(::open(absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::write(out.get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(out.get()) != 0 || ::fsync(folder.get()) != 0) {
    const int cause = errno;
    ::unlink(file.c_str());
    errno = cause;
    fail_errno("cannot write the key file {}", file.string());
  }
}

Secret replica_key(const Secret& cluster_key) { return derive(cluster_key, "replica", {}); }

std::uint16_t key_id(const Secret& cluster_key) { return Keyring{{cluster_key}}.ids().front(); }

Secret derive(const Secret& cluster_key, std::string_view purpose, Bytes context) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> kdf(EVP_KDF_CTX_new(hkdf),
                                                                      EVP_KDF_CTX_free);
  // The zero byte keeps one purpose and context from reading as another.
  const std::string info = fmt::format("tidecast {}{}{}", purpose, '\0', to_text(context));
  char digest[] = "SHA256";
  const OSSL_PARAM parameters[] = {OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest, 0),
                                   octet_parameter(OSSL_KDF_PARAM_KEY, cluster_key),
                                   octet_parameter(OSSL_KDF_PARAM_INFO, to_bytes(info)),
                                   OSSL_PARAM_construct_end()};
  Secret key{};
  if (!kdf ||
      EVP_KDF_derive(kdf.get(), reinterpret_cast<unsigned char*>(key.data()), key.size(), parameters) != 1)
    fail("OpenSSL cannot derive a key with HKDF-SHA-256");
  return key;
}

}  // namespace tidecast::frame
