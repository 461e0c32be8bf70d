// The kinds of option that several commands take.
#pragma once

#include <CLI/CLI.hpp>
#include <cmath>

#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/units.hpp"

namespace tidecast::cli {

// An option that takes one of a few words.
template <class Choice, class Setting>
void add_choice(CLI::App& app, const char* flag, Setting& setting,
                const std::map<std::string, Choice>& choices, const char* help) {
  app.add_option(flag)
      ->description(help)
      ->check(CLI::IsMember(choices))
      ->each([&setting, choices](const std::string& name) { setting = choices.at(name); });
}

template <class Setting>
void add_time(CLI::App& app, const char* flag, Setting& setting, const char* help) {
  app.add_option_function<std::string>(
         flag, [&setting](const std::string& text) { setting = parse_duration(text); }, help)
      ->type_name("TIME");
}

// CLI::Range alone lets "nan" pass.
inline CLI::Validator real_range(double least, double most) {
  const auto refuse_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  return CLI::Range(least, most) & CLI::Validator(refuse_nan, "");
}

// The value of an option that was given. CLI11 would read a leading zero as octal.
inline std::uint64_t whole_number(const CLI::Option& option) {
  const auto text = option.as<std::string>();
  const auto number = parse_whole<std::uint64_t>(text);
  if (!number) fail("{} takes a whole number, not {:?}", option.get_name(), text);
  return *number;
}

}  // namespace tidecast::cli
