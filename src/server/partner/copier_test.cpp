#include "partner/copier.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "client/test_node.hpp"

namespace tidecast::partner {
namespace {

TEST(PartnerCopier, RereadsItsPasswordBesideAStaleVoterThatTakesTheOldOne) {
  const std::filesystem::path file = fmt::format("{}/copier-{}.password", testing::TempDir(), getpid());
  std::ofstream(file) << "old";
  std::filesystem::permissions(file,
                               std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  std::atomic<bool> has_renewed = false;
  client::ScriptedNode stale({}, "node:0\r\nserving:1\r\ncluster_id:000000000000b00c"), healthy({});
  stale.override_with([](const client::Reply& command) {
    if (command.items[0] == "AUTH") return std::optional("+OK");
    return command.items[0] == "CHANGES" ? std::optional("-STALE no_primary 1") : std::nullopt;
  });
  std::once_flag rotation;
  healthy.override_with([&](const client::Reply& command) {
    std::call_once(rotation, [&] { std::fstream(file) << "new"; });
    if (command.items.back() == "new") has_renewed = true;
    return "-WRONGPASS invalid username-password pair";
  });
  config::Config config;
  config.site.partner = {stale.server(), healthy.server()};
  config.site.password_file = file;
  Doorbell news;
  Copier copier(config, news);
  copier.restart(parse_cursor("000000000000b00c:1"));
  for (const Instant end = Clock::now() + 30s; !has_renewed && Clock::now() < end;)
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(has_renewed);
  healthy.override_with({});
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace tidecast::partner
