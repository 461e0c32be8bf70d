#include "frame/keys.hpp"

#include <fcntl.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <sys/stat.h>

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
    const std::string_view hex = without_comment_and_blanks(without_byte_order_mark(line));
    if (hex.empty()) continue;
    try {
      require_visible(hex);
      const std::optional<Secret> key = parse_key(hex);
      if (!key) fail("a key is 64 hex digits, as `tidecast keygen` writes");
      if (ring.find(key_id(*key)) != nullptr)
        fail("this key has the same id as an earlier one: remove it, or make another");
      ring.keys.push_back(*key);
    } catch (const Error& error) {
      fail("{}:{}: {}", file.string(), number, error.what());
    }
  }
  if (ring.keys.empty()) fail("{} holds no key: make one with `tidecast keygen`", file.string());
  return ring;
}

const Secret* Keyring::find(std::uint16_t id) const {
  for (const Secret& key : keys)
    if (key_id(key) == id) return &key;
  return nullptr;
}

void generate_key_file(const std::filesystem::path& file) {
  const auto key = unpredictable<Secret>();
  const std::string text = fmt::format("{:02x}  # key id 0x{:04x}\n", fmt::join(key, ""), key_id(key));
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

std::uint16_t key_id(const Secret& cluster_key) {
  return load<std::uint16_t>(derive(cluster_key, "key id", {}).data());
}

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
