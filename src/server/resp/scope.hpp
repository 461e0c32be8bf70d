#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "resp/words.hpp"

namespace tidecast::resp {

// The keys and client names that a user's role covers, as prefixes. An empty list of keys limits nothing.
struct Scope {
  std::vector<std::string> writable;
  std::vector<std::string> readable;  // Besides the writable.
  std::vector<std::string> names;

  // All throw an Error for the client. A prefix passes only if every key under it would.
  void check_write(std::string_view key) const {
    if (!writable.empty() && !covers(writable, key)) fail("NOPERM this user may not change {}", quote(key));
  }
  void check_read(std::string_view key) const {
    if (!readable.empty() && !covers(readable, key) && !covers(writable, key))
      fail("NOPERM this user may not read {}", quote(key));
  }
  // Whoever can use a name can fence its holder, or make it repeat its writes. So a writer that is limited at
  // all has only the names granted.
  void check_name(std::string_view name) const {
    if ((!writable.empty() || !names.empty()) && !covers(names, name))
      fail("NOPERM this user may not use the client name {}: grant it with name=PREFIX", quote(name));
  }

  bool operator==(const Scope&) const = default;

 private:
  static bool covers(const std::vector<std::string>& prefixes, std::string_view key) {
    return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return key.starts_with(prefix); });
  }
};

}  // namespace tidecast::resp
