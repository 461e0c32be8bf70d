#include "deploy/edits.hpp"

#include <fstream>
#include <sstream>

#include "config/section.hpp"
#include "resp/passwords.hpp"

namespace tidecast::deploy {
namespace {

constexpr std::string_view kLead = "# `tidecast configure` writes this file. ";

std::string text_of(const toml::table& settings) { return (std::ostringstream() << settings << '\n').str(); }

std::string checksum_line(const toml::table& settings) {
  return std::string(kLead) + resp::hash_password("stamp", text_of(settings));
}

std::string checksum_line_in(const std::filesystem::path& file) {
  std::ifstream stream(file);
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(kLead)) return line;
  }
  return {};
}

std::vector<std::string> names_in(const toml::table& settings) {
  std::vector<std::string> names;
  for (const auto& [name, value] : settings) {
    if (const toml::table* section = value.as_table()) {
      for (const auto& [inner, ignored] : *section)
        names.push_back(std::string(name) + '.' + std::string(inner));
    } else {
      names.emplace_back(name);
    }
  }
  return names;
}

}  // namespace

std::string with_checksum(const toml::table& settings) {
  return text_of(settings) + '\n' + checksum_line(settings) + '\n';
}

std::vector<std::string> edits_undone(const std::filesystem::path& file, const toml::table& next) {
  if (!std::filesystem::exists(file)) return {};
  const toml::table present = config::parse_file(file);
  const std::string checksum = checksum_line_in(file);
  if (checksum.starts_with(checksum_line(present))) return {};
  std::vector<std::string> undone;
  for (const std::string& name : names_in(present)) {
    // In a file of 0.7.0 or earlier, a value that changes is mostly one that this command gave.
    const bool may_change = checksum.empty() && !name.starts_with("find.");
    const auto wanted = next.at_path(name);
    if (!wanted || (!may_change && toml::array{wanted} != toml::array{present.at_path(name)}))
      undone.push_back(name);
  }
  for (const std::string& name : names_in(next))
    if (!checksum.empty() && !present.at_path(name)) undone.push_back(name);
  return undone;
}

}  // namespace tidecast::deploy
