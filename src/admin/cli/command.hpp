// Each *_command.cpp adds its subcommands by defining a Command at namespace scope.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

namespace tidecast::cli {

// A callback fails by throwing: an Error to print its text and exit with 1, or CLI::RuntimeError to just
// exit.
class Command {
 public:
  using Setup = void (*)(CLI::App& subcommand);
  struct Entry {
    const char* summary;
    Setup setup;
  };

  // "lab torture" is a subcommand of "lab".
  Command(const char* path, const char* summary, Setup setup) { all().emplace(path, Entry{summary, setup}); }

  static std::map<std::string, Entry>& all() {
    static std::map<std::string, Entry> commands;
    return commands;
  }
};

// Runs the Command that the arguments name, and returns the exit status.
int run_command(int argc, char** argv);

}  // namespace tidecast::cli
