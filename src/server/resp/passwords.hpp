#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "resp/scope.hpp"

namespace tidecast::resp {

// Each role may do all that those before it may.
enum class Role { none, read, write, admin };

// The users of a passwords file. docs/guide/security.md gives its format.
class Passwords {
 public:
  // Throws an Error that names the line, but never shows it.
  explicit Passwords(const std::filesystem::path& file);

  // Role::none for a wrong user or password. The time taken does not depend on how wrong they are.
  Role check(std::string_view user, std::string_view password) const;
  // Role::none if there is no such user.
  Role role_of(std::string_view user) const;
  // Of a user who exists.
  const Scope& scope_of(std::string_view user) const { return users_.find(user)->second.scope; }

 private:
  struct User {
    Role role = Role::none;
    Scope scope;
    std::string salt;
    std::string digest = std::string(64, '-');  // SHA-256 of the salt and the password, in hex.
  };

  void add_user(const std::string& line);

  std::map<std::string, User, std::less<>> users_;
};

// As a passwords file holds it.
std::string hash_password(const std::string& salt, std::string_view password);

// Throws unless `file` is closed to everyone outside its owner and its group, and only its owner can write
// it.
void require_private(const std::filesystem::path& file);

}  // namespace tidecast::resp
