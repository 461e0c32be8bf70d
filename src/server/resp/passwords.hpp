#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <sstream>
#include <string>
#include <vector>

#include "resp/scope.hpp"

namespace tidecast::resp {

enum class Role { none, read, partner, write, admin };

// Whether `whole` has every right of `part`. Neither a partner nor a writer has all of the other's, so roles
// have no order.
constexpr bool operator<=(Role part, Role whole) {
  return part == whole || part == Role::none || whole == Role::admin ||
         (part == Role::read && whole != Role::none);
}
bool operator<(Role, Role) = delete;
bool operator>(Role, Role) = delete;
bool operator>=(Role, Role) = delete;

constexpr bool may_copy(Role role) { return Role::partner <= role; }

// A generated password is this many random bytes, in lower-case hex.
constexpr std::size_t kGeneratedPasswordBytes = 24;
// Whether it has the form of those that `configure` and the guide draw, which no rate of guessing finds.
bool is_generated(std::string_view password);

// The users of a passwords file. docs/guide/security.md gives its format.
class Passwords {
 public:
  // Throws an Error that names the line, but never shows it.
  explicit Passwords(const std::filesystem::path& file);
  // For a reload, in which no fault may hold up a revocation: a password that no line holds is gone. A user
  // who has a bad line gains nothing, and nor does anyone from a file that is open to others. Throws if the
  // file cannot be read.
  Passwords(const std::filesystem::path& file, const Passwords& before);
  // The first fault that the reload passed over. Empty if there was none.
  const std::string& fault() const { return fault_; }

  // Whether a line holds, as plain text, a password that is not generated.
  bool has_typed() const { return has_typed_; }

  // Role::none for a wrong user or password. The time taken does not depend on how wrong they are.
  Role check(std::string_view user, std::string_view password) const;
  // Role::none if there is no such user.
  Role role_of(std::string_view user) const;
  // Of a user who exists.
  const Scope& scope_of(std::string_view user) const { return users_.find(user)->second.scope; }
  std::uint8_t most_keep_free() const;
  // The same for two files with the same lines, in any order and whatever their comments. Never zero.
  std::uint32_t fingerprint() const;

 private:
  struct Hash {
    std::string salt;
    std::string digest = std::string(64, '-');  // SHA-256 of the salt and the password, in hex.

    static Hash parse(const std::string& word);
    bool matches(std::string_view password) const;
    bool operator==(const Hash&) const = default;
  };
  struct User {
    Role role = Role::none;
    Scope scope;
    std::vector<Hash> passwords;  // Two during a rotation.
  };

  // For each user with a bad line, the passwords that such lines hold.
  using BadLines = std::map<std::string, std::vector<Hash>>;

  BadLines read(const std::filesystem::path& file);
  // Sets `hash` to the line's password, if it has one, even if it then throws.
  void add_user(const std::string& name, std::istringstream& line, std::optional<Hash>& hash);
  void keep_only_what_is_in(const Passwords& before, const std::string& name);

  std::map<std::string, User, std::less<>> users_;
  std::string fault_;
  bool has_typed_ = false;
};

// As a passwords file holds it.
std::string hash_password(const std::string& salt, std::string_view password);

// Throws unless `file` is closed to everyone outside its owner and its group, and only its owner can write
// it.
void require_private(const std::filesystem::path& file);

}  // namespace tidecast::resp
