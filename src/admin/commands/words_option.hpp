#pragma once

#include "base/error.hpp"
#include "cli/option_kinds.hpp"

namespace tidecast::cli {

// The words that follow a command's options, exactly as they were given, and --timeout. CLI11 would take a
// positional argument such as "[1,2]" apart.
class WordsOption {
 public:
  WordsOption(CLI::App& app, std::string name) : app_(&app), name_(std::move(name)) {
    app.prefix_command();
    timeout_ = app.add_option("--timeout", "How long to look for a primary that answers");
    timeout_->type_name("TIME")->default_str("10s");
  }

  Duration timeout() const { return parse_duration(timeout_->as<std::string>()); }

  // An option that passed for a word could leave the command to go to another cluster.
  std::vector<std::string> words() const {
    std::vector<std::string> words = app_->remaining();
    if (words.empty()) throw CLI::RequiredError(name_);
    if (words[0].starts_with('-')) throw CLI::ExtrasError({words[0]});
    for (const std::string& word : words) {
      if (word.starts_with("--") && app_->get_option_no_throw(word.substr(0, word.find('='))))
        throw CLI::ValidationError(word, "options go before the first " + name_);
    }
    return words;
  }

 private:
  CLI::App* app_;
  std::string name_;
  CLI::Option* timeout_;
};

}  // namespace tidecast::cli
