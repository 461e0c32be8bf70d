#include "base/error.hpp"
#include "cli/command.hpp"
#include "disk/rebuild.hpp"

namespace tidecast::cli {
namespace {

const Command kRecover(
    "recover", "Start again from one survivor, when three voters are gone for good", [](CLI::App& app) {
      auto* data = app.add_option("--data", "The stopped survivor's folder")->type_name("DIR")->required();
      auto* accepted =
          app.add_flag("--accept-loss")->description("Agree to lose the writes that this folder lacks");
      app.callback([data, accepted] {
        if (!accepted->as<bool>()) {
          fail(
              "this loses any acknowledged write that the folder lacks. Stop every voter, find the survivor "
              "with the newest log by `tidecast inspect`, and run this on it with --accept-loss");
        }
        const auto folder = data->as<std::string>();
        fmt::print("{}", disk::describe(disk::recover_accepting_loss(folder)));
      });
    });

}  // namespace
}  // namespace tidecast::cli
