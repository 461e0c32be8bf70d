#include "cli/command.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <span>

#include "base/error.hpp"
#include "base/say.hpp"

namespace tidecast::cli {

namespace {

// A variable in a script, unset or false, must not pass for an option that was left out or for a flag.
void refuse_misleading_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) option->disable_flag_override();
    if (option->get_type_name() == "FILE" || option->get_type_name() == "DIR")
      option->check(
          [](const std::string& path) -> std::string { return path.empty() ? "the name is empty" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_misleading_values(*subcommand);
}

// The parser would set such a flag, and give such an option the next word.
void refuse_missing_values(std::span<char*> words) {
  for (const std::string_view word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1) fail("{:?} lacks its value", word);
  }
}

// Otherwise a file or socket would take a closed stream's number, and get its messages. Reading the input and
// writing the output still fail.
void fill_closed_streams() {
  int stream = 0;
  for (const int mode : {O_WRONLY, O_RDONLY, O_WRONLY})
    if (fcntl(stream++, F_GETFD) < 0) open("/dev/null", mode);
}

}  // namespace

int run_command(int argc, char** argv) {
  fill_closed_streams();
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App app("Tidecast: a replicated store whose replicas are right or refuse", "tidecast");
  app.set_version_flag("--version", TIDECAST_VERSION);
  app.require_subcommand(1);
  for (const auto& [path, command] : Command::all()) {
    const std::size_t space = path.find(' ');
    CLI::App* parent = space == std::string::npos ? &app : app.get_subcommand(path.substr(0, space));
    command.setup(*parent->add_subcommand(path.substr(space + 1), command.summary));
  }
  refuse_misleading_values(app);
  try {
    refuse_missing_values({argv, argv + argc});
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    const CLI::App& group = app.get_subcommands().empty() ? app : *app.get_subcommands().front();
    if (group.get_require_subcommand_min() > group.get_subcommands().size() && error.get_exit_code() != 0) {
      if (!group.remaining().empty()) say("tidecast: {:?} is not a command\n", group.remaining()[0]);
      say("{}", app.help());
      return error.get_exit_code();
    }
    return app.exit(error);
  } catch (const std::exception& error) {
    say("tidecast: {}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace tidecast::cli
