#include <fmt/format.h>

#include "cli/command.hpp"
#include "frame/keys.hpp"

namespace tidecast::cli {
namespace {

const Command kKeygen("keygen", "Make a cluster key", [](CLI::App& command) {
  const auto file = std::make_shared<std::string>();
  command.add_option("FILE", *file, "The key file to create")->required();
  command.callback([file] {
    frame::generate_key_file(*file);
    fmt::print("Wrote a new cluster key to {}. Give every node a private copy.\n", *file);
  });
});

}  // namespace
}  // namespace tidecast::cli
