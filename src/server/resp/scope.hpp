#pragma once

#include <string>
#include <vector>

#include "base/grant.hpp"
#include "base/passing_name.hpp"
#include "layouts/layouts.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

// The keys and client names that a user's role covers, as grants. An empty list of keys limits nothing.
struct Scope {
  std::vector<std::string> writable;
  std::vector<std::string> readable;  // Besides the writable.
  std::vector<std::string> names;
  std::string user{};
  std::uint8_t keep_free = 0;  // Its writes leave so many percent of the capacity to others.

  [[gnu::always_inline]] bool may_read(std::string_view key) const {
    return readable.empty() || grants_one(readable, key) || grants_one(writable, key);
  }

  // All throw an Error for the client.
  [[gnu::always_inline]] void check_write(std::string_view key) const {
    if (!writable.empty() && !grants_one(writable, key))
      fail("NOPERM this user may not change {}", quote(key));
  }
  void check_write(const KeyPattern& keys) const {
    if (keys.prefix() == keys.text()) return check_write(keys.prefix());
    if (!writable.empty() && !grants_all_under(writable, keys.prefix()))
      fail("NOPERM this user may not change every key of {}", quote(keys.text()));
  }
  [[gnu::always_inline]] void check_read(std::string_view key) const {
    if (!may_read(key)) fail("NOPERM this user may not read {}", quote(key));
  }
  void check_read_under(std::string_view prefix) const {
    if (!readable.empty() && !grants_all_under(readable, prefix) && !grants_all_under(writable, prefix))
      fail("NOPERM this user may not read {}", quote(prefix));
  }
  // Whoever can use a name can fence its holder, or make it repeat its writes. So a writer that is limited at
  // all has only the names granted, and those that no other user has.
  [[gnu::always_inline]] void check_name(std::string_view name) const {
    if ((!writable.empty() || !names.empty()) && !grants_one(names, name) && !is_passing_name(name, user))
      fail("NOPERM this user may not use the client name {}: grant it with name=PREFIX", quote(name));
  }

  bool operator==(const Scope&) const = default;
};

}  // namespace tidecast::resp
