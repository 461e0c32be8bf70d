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
      auto* ignores_dates = app.add_flag("--ignore-dates")
                                ->description("The old files' dates are ahead, so do not wait for them");
      app.callback([=] {
        if (!accepted->as<bool>()) {
          fail(
              "this loses any acknowledged write that the folder lacks. Stop every voter, find the survivor "
              "with the newest log by `tidecast inspect`, and run this on it with --accept-loss");
        }
        const disk::Rebuilt rebuilt =
            disk::recover_accepting_loss(data->as<std::string>(), ignores_dates->count() > 0);
        fmt::print("{}", disk::describe(rebuilt));
      });
    });

}  // namespace
}  // namespace tidecast::cli
