// A node that opens frames, mends gaps, logs, syncs and confirms as any other does, but applies nothing.
// `tidecast lab up --stand-ins` starts it in a node's place. Its table stays empty, so never read from it.
#include "base/error.hpp"
#include "base/say.hpp"
#include "lab/stand_ins.hpp"
#include "node/node.hpp"
#include "node/sentry.hpp"
#include "seams.hpp"

int main(int argc, char** argv) try {
  using namespace tidecast;
  if (argc == 2 && argv[1] == std::string_view(node::Sentry::kCommand)) node::Sentry::run();
  if (argc != 4 || argv[1] != std::string_view("serve") || argv[2] != std::string_view("--config"))
    fail("only `tidecast lab up --stand-ins` starts this program");
  config::Config config = config::load(argv[3]);
  stand_in::claimed_memory = std::exchange(config.memory, lab::stand_in_memory(config.memory));
  config.memory_ceiling = 0;
  node::serve(config);
} catch (const std::exception& error) {
  tidecast::say("tidecast-stand-in: {}\n", error.what());
  return 1;
}
