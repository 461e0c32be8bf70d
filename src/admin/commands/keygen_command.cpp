#include <fmt/format.h>

#include "cli/command.hpp"
#include "frame/keys.hpp"

namespace tidecast::cli {
namespace {

const Command kKeygen("keygen", "Make a cluster key", [](CLI::App& command) {
  const auto file = std::make_shared<std::string>();
  command.add_option("FILE", *file, "The key file to create")->required();
  auto* source =
      command.add_option("--replica-of", "Write the plain replicas' form of this key file instead")
          ->type_name("FILE");
  command.callback([=] {
    if (*source) {
      frame::write_key_file(*file, frame::Keyring::load(source->as<std::string>()).for_replicas());
      fmt::print("Wrote the replicas' key to {}. Give each plain replica a private copy.\n", *file);
      return;
    }
    frame::generate_key_file(*file);
    fmt::print(
        "Wrote a new cluster key to {}. Give each voter a private copy, and use --replica-of for the rest.\n",
        *file);
  });
});

}  // namespace
}  // namespace tidecast::cli
