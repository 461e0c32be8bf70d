#include <unistd.h>

#include <thread>

#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "status/json.hpp"
#include "status/screen.hpp"

namespace tidecast::cli {
namespace {

constexpr int kMustNotStop = 2;

std::string describe(const ServerOptions& server, bool as_json) {
  const status::Survey survey = status::view_cluster({server.server(), server.servers(), server.access()});
  return as_json ? status::to_json(survey) + "\n" : status::to_screen(survey);
}

// Outlasts a restart of the node that it asks. Ends when its output is closed.
void watch(const ServerOptions& server, bool as_json) {
  const char* const between = as_json ? "" : isatty(STDOUT_FILENO) ? "\033[H\033[2J" : "\n";
  for (;; std::this_thread::sleep_for(1s)) {
    try {
      fmt::print("{}{}", between, describe(server, as_json));
    } catch (const client::ConnectionLost& error) {
      fmt::print(as_json ? stderr : stdout, "{}{}\n", between, error.what());
    }
    if (std::fflush(stdout) != 0) return;
  }
}

void answer_can_stop(const ServerOptions& server, NodeId node, bool as_json) {
  const status::Verdict verdict =
      status::can_stop({server.server(), server.servers(), server.access()}, node);
  answer("{}\n", as_json ? status::to_json(verdict)
                         : fmt::format("{}. {}", verdict.allowed ? "Yes" : "No", verdict.reason));
  if (!verdict.allowed) throw CLI::RuntimeError(kMustNotStop);
}

const Command kStatus(
    "status", "Show each node's role, lag, repairs and reason for refusing", [](CLI::App& app) {
      const ServerOptions server(app);
      const CLI::Option* json = app.add_flag("--json")->description("Print one JSON object, with every node");
      CLI::Option* watching = app.add_flag("--watch")->description("Repeat every second");
      CLI::Option* node =
          app.add_option("--can-stop", "Exit with 0 if that node may be stopped now, or 2 if not");
      node->check(CLI::Range(0, kMaxNodes - 1).description(""))->type_name("NODE")->excludes(watching);
      app.callback([=] {
        if (*node) {
          answer_can_stop(server, static_cast<NodeId>(whole_number(*node)), !json->empty());
        } else if (*watching) {
          watch(server, !json->empty());
        } else {
          answer("{}", describe(server, !json->empty()));
        }
      });
    });

}  // namespace
}  // namespace tidecast::cli
