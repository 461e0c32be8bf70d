#include "resp/passwords.hpp"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "base/text.hpp"
#include "base/types.hpp"

namespace tidecast::resp {
namespace {

// Each batch of writes carries it into the log.
constexpr std::size_t kMaxUserBytes = kMaxKeyBytes;

std::string digest_of(std::string salt, std::string_view password) {
  salt += password;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(salt.data()), salt.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Role parse_role(std::string_view name) {
  if (name == "read") return Role::read;
  if (name == "write") return Role::write;
  if (name == "admin") return Role::admin;
  fail("the role must be read, write or admin");
}

void add_limit(const std::string& word, Role role, Scope& scope) {
  const std::size_t equals = word.find('=');
  const std::string kind = word.substr(0, equals);
  if (equals == std::string::npos || equals + 1 == word.size() || (kind != "read" && kind != "write"))
    fail("expected three words, USER ROLE PASSWORD, and then only read=PREFIX or write=PREFIX");
  if (role == Role::admin) fail("an admin can copy every key, and cannot be limited to a prefix");
  if (role == Role::read && kind == "write") fail("write=PREFIX needs the write role");
  (kind == "read" ? scope.readable : scope.writable).push_back(word.substr(equals + 1));
}

}  // namespace

std::string hash_password(const std::string& salt, std::string_view password) {
  return fmt::format("sha256:{}:{}", salt, digest_of(salt, password));
}

void require_private(const std::filesystem::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) fail_errno("cannot read {}", file.string());
  if ((status.st_mode & (S_IRWXO | S_IWGRP)) != 0) {
    fail("{0} holds secrets but is open to other users: run chmod 600 {0}", file.string());
  }
}

Passwords::Passwords(const std::filesystem::path& file) {
  require_private(file);
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  std::string line;
  for (int number = 1; std::getline(stream, line); ++number) {
    try {
      add_user(std::string(without_byte_order_mark(line)));
    } catch (const Error& error) {
      fail("{}:{}: {}", file.string(), number, error.what());
    }
  }
  if (users_.empty()) fail("{} names no user: add a line of the form USER ROLE PASSWORD", file.string());
}

void Passwords::add_user(const std::string& line) {
  std::istringstream fields(line);
  std::string name;
  std::string role;
  std::string secret;
  if (!(fields >> name) || name.starts_with('#')) return;
  if (!(fields >> role >> secret)) fail("expected three words: USER ROLE PASSWORD");

  if (name.size() > kMaxUserBytes) fail("a user's name is at most {} bytes", kMaxUserBytes);
  User user{parse_role(role)};
  for (std::string word; fields >> word;) add_limit(word, user.role, user.scope);
  // Guards and overwrites would reach keys that it may not read.
  if (user.role == Role::write && !user.scope.readable.empty() && user.scope.writable.empty())
    fail("a writer with read=PREFIX needs write=PREFIX too");
  constexpr std::string_view kHashed = "sha256:";
  if (secret.starts_with(kHashed)) {
    const std::size_t colon = secret.rfind(':');
    const std::string digest = secret.substr(colon + 1);
    if (colon <= kHashed.size() || digest.size() != user.digest.size() ||
        digest.find_first_not_of("0123456789abcdef") != std::string::npos) {
      fail("a hashed password is sha256:SALT:DIGEST, with 64 lower-case hex digits");
    }
    user.salt = secret.substr(kHashed.size(), colon - kHashed.size());
    user.digest = digest;
  } else {
    user.digest = digest_of({}, secret);
  }
  if (!users_.emplace(name, user).second) fail("this user is named twice");
}

Role Passwords::role_of(std::string_view user) const {
  const auto found = users_.find(user);
  return found == users_.end() ? Role::none : found->second.role;
}

Role Passwords::check(std::string_view user, std::string_view password) const {
  static const User nobody;
  const auto found = users_.find(user);
  const User& known = found == users_.end() ? nobody : found->second;
  const std::string digest = digest_of(known.salt, password);
  return CRYPTO_memcmp(digest.data(), known.digest.data(), digest.size()) == 0 ? known.role : Role::none;
}

}  // namespace tidecast::resp
