#include "resp/passwords.hpp"

#include <fmt/ranges.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <locale>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "base/text.hpp"
#include "base/types.hpp"
#include "resp/stop_locks.hpp"

namespace tidecast::resp {
namespace {

// Each batch of writes carries it into the log.
constexpr std::size_t kMaxUserBytes = kMaxKeyBytes;
constexpr std::size_t kMaxPasswords = 2;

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
  if (name == "partner") return Role::partner;
  fail("the role must be read, write or admin, or partner for another site");
}

Role common_part(Role one, Role other) { return one <= other ? one : other <= one ? other : Role::read; }

constexpr std::string_view kKeepFree = "keep_free=";

bool is_limit(std::string_view word) {
  return word.starts_with(kKeepFree) || word.starts_with("read=") || word.starts_with("write=") ||
         word.starts_with("name=");
}

// Neither `account:$ID` nor `account:$ID:*` grants more if the variable is empty, and `account:$ID*` is
// refused when it is not.
void require_whole_parts(std::string_view grant) {
  const bool is_prefix = grant.ends_with('*');
  if (is_prefix) grant.remove_suffix(1);
  const bool ends_in_separator = !grant.empty() && std::ispunct(grant.back(), std::locale::classic());
  if (is_prefix && !ends_in_separator)
    fail("a prefix needs a separator before its *, as in read=account:7:*");
  if (!is_prefix && ends_in_separator)
    fail("a grant ends in a separator, as if a variable were empty: to grant all that starts so, add a *");
}

void set_keep_free(std::string_view share, Role role, Scope& scope) {
  constexpr std::uint8_t kMostPercent = 80;
  if (role != Role::write) fail("keep_free= needs the write role");
  const auto percent =
      share.ends_with('%') ? parse_whole<std::uint64_t>(share.substr(0, share.size() - 1)).value_or(0) : 0;
  if (percent == 0 || percent > kMostPercent || scope.keep_free != 0)
    fail("keep_free= takes one whole share from 1% to {}%, as in keep_free=10%", kMostPercent);
  scope.keep_free = percent;
}

void add_limit(const std::string& word, Role role, Scope& scope) {
  if (word.starts_with(kKeepFree)) return set_keep_free(word.substr(kKeepFree.size()), role, scope);
  const std::size_t equals = word.find('=');
  const std::string kind = word.substr(0, equals);
  if (!is_limit(word) || equals + 1 == word.size())
    fail(
        "expected three words, USER ROLE PASSWORD, and then only read=PREFIX, write=PREFIX, name=PREFIX or "
        "keep_free=N%");
  if (may_copy(role)) fail("a partner or an admin can copy every key, and cannot be limited to a prefix");
  if (role == Role::read && kind != "read") fail("{}=PREFIX needs the write role", kind);
  const std::string grant = word.substr(equals + 1);
  if (grant != StopLocks::kGrant) require_whole_parts(grant);
  (kind == "read" ? scope.readable : kind == "write" ? scope.writable : scope.names).push_back(grant);
}

}  // namespace

// Other lengths are left out, since 32, 40 or 64 hex digits may be the digest of a word.
bool is_generated(std::string_view password) {
  return password.size() == 2 * kGeneratedPasswordBytes &&
         password.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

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

Passwords::Hash Passwords::Hash::parse(const std::string& word) {
  constexpr std::string_view kHashed = "sha256:";
  require_visible(word);
  // Each is what a template makes of an empty variable.
  if (is_limit(word) || word == R"("")" || word == "''")
    fail("the password is missing: expected USER ROLE PASSWORD before any prefix");
  if (!word.starts_with(kHashed)) return {{}, digest_of({}, word)};

  const std::size_t colon = word.rfind(':');
  Hash hash;
  if (colon <= kHashed.size() || word.size() - colon - 1 != hash.digest.size() ||
      word.find_first_not_of("0123456789abcdef", colon + 1) != std::string::npos) {
    fail("a hashed password is sha256:SALT:DIGEST, with 64 lower-case hex digits");
  }
  hash = {word.substr(kHashed.size(), colon - kHashed.size()), word.substr(colon + 1)};
  if (hash.matches("")) fail("this is the hash of an empty password");
  return hash;
}

bool Passwords::Hash::matches(std::string_view password) const {
  return CRYPTO_memcmp(digest_of(salt, password).data(), digest.data(), digest.size()) == 0;
}

Passwords::Passwords(const std::filesystem::path& file) {
  require_private(file);
  read(file);
  if (!fault_.empty()) fail("{}", fault_);
}

Passwords::Passwords(const std::filesystem::path& file, const Passwords& before) {
  for (const auto& [name, passwords] : read(file)) {
    const auto old = before.users_.find(name);
    const User rights = old == before.users_.end() ? User{} : User{old->second.role, old->second.scope};
    User& user = users_.try_emplace(name, rights).first->second;
    user.role = common_part(user.role, rights.role);
    user.passwords.insert(user.passwords.end(), passwords.begin(), passwords.end());
    keep_only_what_is_in(before, name);
  }
  try {
    require_private(file);
  } catch (const Error& error) {
    fault_ = error.what();
    for (const auto& [name, user] : users_) keep_only_what_is_in(before, name);
  }
}

Passwords::BadLines Passwords::read(const std::filesystem::path& file) {
  std::ifstream stream(file);
  BadLines bad;
  std::string text;
  for (int number = 1; std::getline(stream, text); ++number) {
    std::istringstream line{std::string(without_byte_order_mark(text))};
    std::string name;
    if (!(line >> name) || name.starts_with('#')) continue;
    std::optional<Hash> password;
    try {
      add_user(name, line, password);
    } catch (const Error& error) {
      if (bad.empty()) fault_ = fmt::format("{}:{}: {}", file.string(), number, error.what());
      std::vector<Hash>& held = bad[name];
      if (password) held.push_back(*password);
    }
  }
  if (!stream.eof()) fail_errno("cannot read {}", file.string());
  if (users_.empty() && bad.empty())
    fault_ = fmt::format("{} names no user: add a line of the form USER ROLE PASSWORD", file.string());
  return bad;
}

void Passwords::add_user(const std::string& name, std::istringstream& line, std::optional<Hash>& hash) {
  std::string role;
  std::string password;
  if (line >> role >> password) hash = Hash::parse(password);
  require_visible(line.view());
  if (!hash) fail("expected three words: USER ROLE PASSWORD");
  if (name.size() > kMaxUserBytes) fail("a user's name is at most {} bytes", kMaxUserBytes);
  User user{parse_role(role)};
  user.scope.user = name;
  for (std::string word; line >> word;) add_limit(word, user.role, user.scope);
  if (!may_copy(user.role) && std::isblank(line.view()[line.view().find_last_not_of('\r')], std::locale()))
    fail("the line ends in a space, as if a prefix were missing: add the prefix, or remove the space");
  // Guards and overwrites would reach keys that it may not read.
  if (user.role == Role::write && !user.scope.readable.empty() && user.scope.writable.empty())
    fail("a writer with read=PREFIX needs write=PREFIX too");

  User& known = users_.try_emplace(name, user).first->second;
  if (known.role != user.role || known.scope != user.scope)
    fail("this user has another line, with a different role, different prefixes or another keep_free");
  if (known.passwords.size() == kMaxPasswords) fail("a user has at most {} passwords", kMaxPasswords);
  known.passwords.push_back(*hash);
  has_typed_ |= hash->salt.empty() && !is_generated(password);
}

void Passwords::keep_only_what_is_in(const Passwords& before, const std::string& name) {
  User& user = users_.at(name);
  const std::vector<Hash> listed = std::exchange(user.passwords, {});
  const auto old = before.users_.find(name);
  if (old == before.users_.end() || !(user.role <= old->second.role) || old->second.scope != user.scope)
    return;
  for (const Hash& hash : old->second.passwords) {
    if (std::ranges::count(listed, hash) > 0) user.passwords.push_back(hash);
  }
}

std::uint32_t Passwords::fingerprint() const {
  std::set<std::string> lines;
  for (const auto& [name, user] : users_) {
    for (const Hash& hash : user.passwords) {
      lines.insert(fmt::format("{} {} {} {} {} {} {}", name, static_cast<int>(user.role), hash.digest,
                               user.scope.writable, user.scope.readable, user.scope.names,
                               user.scope.keep_free));
    }
  }
  const std::string digest = digest_of({}, fmt::to_string(fmt::join(lines, "\n")));
  return std::stoul(digest.substr(0, 2 * sizeof(std::uint32_t)), nullptr, 16) | 1;
}

std::uint8_t Passwords::most_keep_free() const {
  std::uint8_t most = 0;
  for (const auto& [name, user] : users_) most = std::max(most, user.scope.keep_free);
  return most;
}

Role Passwords::role_of(std::string_view user) const {
  const auto found = users_.find(user);
  return found == users_.end() ? Role::none : found->second.role;
}

Role Passwords::check(std::string_view user, std::string_view password) const {
  static const User nobody;
  const auto found = users_.find(user);
  const User& known = found == users_.end() ? nobody : found->second;
  static const Hash unused;
  bool is_right = false;
  for (std::size_t i = 0; i < kMaxPasswords; ++i)
    is_right |= (i < known.passwords.size() ? known.passwords[i] : unused).matches(password);
  return is_right ? known.role : Role::none;
}

}  // namespace tidecast::resp
