// One table of a TOML file, read setting by setting. Every complaint names the file, the line and the
// setting.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"

namespace tidecast::config {

toml::table parse_file(const std::filesystem::path& file);

// Each reader leaves its target alone when the setting is absent.
class Section {
 public:
  // `cores` is how many the node's host has.
  Section(const toml::table& table, std::filesystem::path file, int cores, std::string prefix = {});

  Section section(std::string_view key);
  bool has(std::string_view key) const { return table_.contains(key); }

  void text(std::string_view key, std::string& target);
  // Calls `take` with each string of a list. It may throw an Error.
  void texts(std::string_view key, const std::function<void(const std::string&)>& take);
  void flag(std::string_view key, bool& target);
  // Relative to the file's folder.
  void path(std::string_view key, std::filesystem::path& target);
  void address(std::string_view key, Address& target);
  // Each is "host:port". No name is resolved, so another site's outage cannot keep a node from starting.
  void servers(std::string_view key, std::vector<std::string>& target);
  void size(std::string_view key, std::uint64_t& target, std::string_view least, std::string_view most);
  void time(std::string_view key, Duration& target, std::string_view least, std::string_view most);
  void cores(std::string_view key, std::vector<int>& target);
  void core(std::string_view key, std::optional<int>& target);

  template <class T>
  void number(std::string_view key, T& target, std::int64_t least, std::int64_t most) {
    if (const toml::node* node = find(key)) target = static_cast<T>(whole_number(key, *node, least, most));
  }

  template <class T>
  void choice(std::string_view key, T& target, std::initializer_list<std::pair<const char*, T>> options) {
    if (!find(key)) return;
    std::string names;
    for (const auto& [name, value] : options) {
      if (table_[key] == name) {
        target = value;
        return;
      }
      names += fmt::format("{}\"{}\"", names.empty() ? "" : " or ", name);
    }
    reject(key, "must be " + names);
  }

  // Call once every known setting has been read.
  void reject_unknown() const;
  [[noreturn]] void reject(std::string_view key, std::string_view problem) const;

 private:
  const toml::node* find(std::string_view key);
  std::int64_t whole_number(std::string_view key, const toml::node& node, std::int64_t least,
                            std::int64_t most) const;
  template <class Parse>
  auto parsed(std::string_view key, const toml::node& node, Parse parse) const;

  const toml::table& table_;
  std::filesystem::path file_;
  int cores_;
  std::string prefix_;
  std::vector<std::string_view> known_;
};

}  // namespace tidecast::config
