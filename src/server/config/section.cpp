#include "config/section.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>

#include "base/units.hpp"

namespace tidecast::config {

toml::table parse_file(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  if (std::filesystem::is_directory(file)) fail("{} is a folder, not a TOML file", file.string());
  try {
    return toml::parse(std::string(std::istreambuf_iterator<char>(stream), {}));
  } catch (const toml::parse_error& error) {
    fail("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

Section::Section(const toml::table& table, std::filesystem::path file, int cores, std::string prefix)
    : table_(table), file_(std::move(file)), cores_(cores), prefix_(std::move(prefix)) {}

const toml::node* Section::find(std::string_view key) {
  known_.push_back(key);
  return table_.get(key);
}

void Section::reject(std::string_view key, std::string_view problem) const {
  const toml::node* node = table_.get(key);
  const std::string line = node ? fmt::format(":{}", node->source().begin.line) : "";
  fail("{}{}: {}{}: {}", file_.string(), line, prefix_, key, problem);
}

void Section::reject_unknown() const {
  for (const auto& [key, value] : table_) {
    if (std::ranges::find(known_, key.str()) == known_.end()) {
      reject(key.str(), fmt::format("unknown setting; those known here are {}", fmt::join(known_, ", ")));
    }
  }
}

Section Section::section(std::string_view key) {
  static const toml::table empty;
  const toml::node* node = find(key);
  if (node && !node->is_table()) reject(key, fmt::format("must be a table, opened by [{}]", key));
  return {node ? *node->as_table() : empty, file_, cores_, fmt::format("{}.", key)};
}

std::int64_t Section::whole_number(std::string_view key, const toml::node& node, std::int64_t least,
                                   std::int64_t most) const {
  const auto number = node.value_exact<std::int64_t>();
  if (!number || *number < least || *number > most) {
    reject(key, fmt::format("must be a whole number from {} to {}", least, most));
  }
  return *number;
}

// A bare integer is handed over as text, so that `parse` accepts it or shows the form it wants.
template <class Parse>
auto Section::parsed(std::string_view key, const toml::node& node, Parse parse) const {
  if (!node.is_string() && !node.is_integer()) reject(key, "must be a string in quotes");
  try {
    return parse(node.is_string() ? **node.as_string() : std::to_string(**node.as_integer()));
  } catch (const Error& error) {
    reject(key, error.what());
  }
}

void Section::text(std::string_view key, std::string& target) {
  const toml::node* node = find(key);
  if (!node) return;
  target = node->value_exact<std::string>().value_or("");
  if (target.empty()) reject(key, "must be a string in quotes, and not empty");
}

void Section::texts(std::string_view key, const std::function<void(const std::string&)>& take) {
  const toml::node* node = find(key);
  if (!node) return;
  if (!node->is_array()) reject(key, "must be a list of strings, in square brackets");
  for (const toml::node& item : *node->as_array()) parsed(key, item, std::cref(take));
}

void Section::flag(std::string_view key, bool& target) {
  const toml::node* node = find(key);
  if (!node) return;
  if (!node->is_boolean()) reject(key, "must be true or false");
  target = node->value_or(false);
}

void Section::path(std::string_view key, std::filesystem::path& target) {
  std::string name;
  text(key, name);
  if (!name.empty()) target = std::filesystem::absolute(file_).parent_path() / name;
}

void Section::address(std::string_view key, Address& target) {
  const toml::node* node = find(key);
  if (!node) return;
  target = parsed(key, *node, Address::parse);
  if (!target) reject(key, "needs a port from 1 to 65535");
}

void Section::servers(std::string_view key, std::vector<std::string>& target) {
  const toml::node* node = find(key);
  if (!node) return;
  constexpr std::string_view kForm =
      R"(must be a list of addresses, like ["10.2.0.1:7400", "10.2.0.2:7400"])";
  if (!node->is_array()) reject(key, kForm);
  for (const toml::node& item : *node->as_array()) {
    if (!has_port(target.emplace_back(item.value_exact<std::string>().value_or("")))) reject(key, kForm);
  }
}

void Section::size(std::string_view key, std::uint64_t& target, std::string_view least,
                   std::string_view most) {
  const toml::node* node = find(key);
  if (!node) return;
  target = parsed(key, *node, parse_size);
  if (target < parse_size(least) || target > parse_size(most)) {
    reject(key, fmt::format("must be from {} to {}", least, most));
  }
}

void Section::time(std::string_view key, Duration& target, std::string_view least, std::string_view most) {
  const toml::node* node = find(key);
  if (!node) return;
  target = parsed(key, *node, parse_duration);
  if (target < parse_duration(least) || target > parse_duration(most)) {
    reject(key, fmt::format("must be from {} to {}", least, most));
  }
}

void Section::core(std::string_view key, std::optional<int>& target) { number(key, target, 0, cores_ - 1); }

void Section::cores(std::string_view key, std::vector<int>& target) {
  const toml::node* node = find(key);
  if (!node) return;
  if (!node->is_array()) reject(key, "must be a list of cores, like [2, 3]");
  for (const toml::node& core : *node->as_array()) {
    target.push_back(static_cast<int>(whole_number(key, core, 0, cores_ - 1)));
  }
}

}  // namespace tidecast::config
