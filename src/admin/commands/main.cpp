#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "base/say.hpp"
#include "cli/command.hpp"
#include "node/sentry.hpp"

namespace {

struct TestingCommand {
  const char* name;
  const char* summary;
};

// These live in a program of their own, beside this one, so that the privileged server holds no test rig.
constexpr std::array kTestingCommands{
    TestingCommand{"lab", "Run a whole cluster on one machine, and break it"},
    TestingCommand{"bench", "Measure lag and throughput, and check every answer"},
    TestingCommand{"sim", "Run the protocol on simulated machines, under seeded faults"},
    TestingCommand{"torture", "Check the promises of a cluster whose faults you cause yourself"}};

}  // namespace

int main(int argc, char** argv) {
  using tidecast::node::Sentry;
  if (argc == 2 && argv[1] == std::string_view(Sentry::kCommand)) Sentry::run();
  for (const auto& [name, summary] : kTestingCommands) {
    if (argc > 1 && argv[1] == std::string_view(name)) {
      const auto program =
          std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidecast-testing");
      execv(program.c_str(), argv);
      tidecast::say("tidecast: cannot run {}: {}\n", program.string(),
                    std::generic_category().message(errno));
      return 1;
    }
    const tidecast::cli::Command listed_in_help(name, summary, [](CLI::App&) {});
  }
  return tidecast::cli::run_command(argc, argv);
}
