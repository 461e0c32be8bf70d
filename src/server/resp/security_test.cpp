#include <gmock/gmock.h>
#include <poll.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "resp/passwords.hpp"
#include "resp/test_server.hpp"
#include "snapshot/feed.hpp"

namespace tidecast::resp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using testing::ThrowsMessage;

class Security : public ServerTest {
 protected:
  std::filesystem::path write_passwords(const std::string& text) {
    config.clients.passwords_file = folder / "passwords";
    std::ofstream(config.clients.passwords_file) << text;
    chmod(config.clients.passwords_file.c_str(), 0600);
    return config.clients.passwords_file;
  }
};

TEST_F(Security, EachRoleGetsOnlyItsCommands) {
  write_passwords("# Users\r\ndefault read r\r\n\r\ndesk write w\r\nops admin a\r\n");
  const TestClient client = connect();
  for (const char* sent : {"READ k\n", "PUT k v\n", "INFO\n", "PING\n", "HELLO 3\n", "SNAPSHOT\n"}) {
    EXPECT_THAT(client.ask(sent), StartsWith("-NOAUTH"));
  }
  client.expect("AUTH r\nREAD k\n", "+OK\r\n*2\r\n:0\r\n$-1\r\n");
  EXPECT_THAT(client.ask("PUT k v\n"), StartsWith("-NOPERM"));
  client.expect("AUTH desk w\nPUT k v\n", "+OK\r\n:1\r\n");
  for (const char* sent :
       {"HANDOVER 1\n", "CAPACITY 1\n", "RETIRE 1\n", "SNAPSHOT\n", "CHANGES NOW RAW\n", "STOPLOCK 1 2\n"}) {
    EXPECT_THAT(client.ask(sent), StartsWith("-NOPERM"));
  }
  client.expect("AUTH ops a\nHANDOVER 1\n", "+OK\r\n:1\r\n");
  EXPECT_EQ(connect().ask("HELLO 3 AUTH ops a SETNAME me\n"), "%7");
}

TEST_F(Security, AReaderFollowsOnlyItsOwnPrefixes) {
  write_passwords("member read m read=pos:07:*\n");
  node->log.open_epoch(0);
  node->log.write({{"pos:07:1", "pos:08:1"}});
  node->log.acknowledge();
  const TestClient client = connect_raw();
  client.expect("AUTH member m\n", "+OK\r\n");
  for (const char* options : {"", "PREFIX pos:", "PREFIX pos:07: PREFIX pos:08:", "IMPORTS", "RAW"})
    EXPECT_THAT(client.ask(fmt::format("CHANGES NOW {}\n", options)), StartsWith("-NOPERM")) << options;
  client.expect("CHANGES NOW PREFIX pos:07:\n",
                "*3\r\n$18\r\n000000000000b00c:1\r\n:0\r\n*1\r\n*3\r\n:1\r\n:0\r\n*1\r\n" +
                    request({"put", "pos:07:1", "v"}));
}

TEST_F(Security, StalledExportsLeaveOtherUsersTheirsAndAnOperatorItsCommands) {
  write_passwords("default read r\nsecond read s\nthird read t\nops admin a\n");
  node->snapshot_hangs = true;
  std::vector<TestClient> clients;
  const auto send = [&](const std::string& login, const std::string& command) -> const TestClient& {
    clients.emplace_back(connect_raw()).expect(login + command, "+OK\r\n");
    return clients.back();
  };
  const auto expect_begun = [&](std::size_t count) {
    EXPECT_TRUE(eventually([&] { return node->snapshots_begun == count; })) << count;
  };
  const std::string large = request({"EXPORT", ""}), small = "EXPORT k\n";
  for (int mirror = 0; mirror < 6; ++mirror) send("AUTH r\n", large);
  expect_begun(6);
  EXPECT_THAT(send("AUTH r\n", large).line(), StartsWith("-ERR busy"));
  for (int mirror = 0; mirror < 250; ++mirror) send("AUTH r\n", small);
  EXPECT_THAT(clients.back().line(), StartsWith("-ERR busy"));
  expect_begun(7);
  for (const char* login : {"AUTH second s\n", "AUTH third t\n"}) {
    const auto begun = node->snapshots_begun.load();
    send(login, large);
    expect_begun(begun + 1);
  }
  for (const std::string& stream : {large, large, request({"SNAPSHOT"}), request({"SNAPSHOT"})})
    send("AUTH ops a\n", stream);
  EXPECT_EQ(send("AUTH ops a\n", "HANDOVER 1\n").line(), ":1");
  expect_begun(snapshot::Feed::kMostTaps - 1);  // The last is for exports that groups cover.
}

TEST_F(Security, GuessingAndLargeRequestsBeforeLoginCloseTheConnection) {
  write_passwords("default admin right\n");
  const TestClient guesser = connect();
  for (int i = 0; i < 5; ++i) EXPECT_THAT(guesser.ask("AUTH wrong\n"), StartsWith("-WRONGPASS"));
  EXPECT_EQ(guesser.ask("AUTH right\n"), "<closed>");

  const std::string large = request({"PUT", "k", std::string(100'000, 'v')});
  const TestClient stranger = connect();
  EXPECT_THAT(stranger.ask(large), StartsWith("-NOAUTH"));
  EXPECT_EQ(stranger.line(), "<closed>");
  connect().expect("AUTH right\n" + large, "+OK\r\n:1\r\n");
}

TEST_F(Security, GuessingIsSlowedAcrossConnectionsAndLocksNobodyOut) {
  write_passwords("desk write right\nops admin right\n");
  const Instant began = Clock::now();
  for (int guess = 0; guess < 30; ++guess)
    EXPECT_THAT(connect().ask(fmt::format("AUTH desk wrong{}\n", guess)), StartsWith("-WRONGPASS"));
  EXPECT_GE(Clock::now() - began, 900ms);

  // Were these to keep their places, the right password would wait for 30 s.
  for (int guess = 0; guess < 300; ++guess) connect().send(fmt::format("AUTH desk other{}\n", guess));
  EXPECT_EQ(connect().ask("AUTH ops right\n"), "+OK");
  EXPECT_EQ(connect().ask("HELLO 3 AUTH desk right\n"), "%7");
}

TEST_F(Security, ASlowedLoginIsAnsweredThoughItsClientHasSentAllItWill) {
  write_passwords("desk write right\n");
  std::vector<TestClient> guessers;
  for (int guess = 0; guess < 25; ++guess)
    guessers.emplace_back(connect()).send(fmt::format("AUTH desk {}\n", guess));
  const TestClient client = connect();
  client.send("AUTH desk right\nPUT k v\n");
  shutdown(client.fd(), SHUT_WR);
  client.expect("", "+OK\r\n:1\r\n");
}

class BusyUser : public Security {
 protected:
  // Whether the right password gets in within `wait`, behind 100 other logins of its user.
  bool overtakes(const std::string& right, const std::function<std::string(int)>& password,
                 Duration wait = 4s) {
    write_passwords("desk write " + right + "\n");
    std::vector<TestClient> others;
    for (int other = 0; other < 100; ++other)
      others.emplace_back(connect()).send("AUTH desk " + password(other) + "\n");
    const TestClient honest = connect();
    honest.send("AUTH desk " + right + "\n");
    return await_events(honest.fd(), POLLIN, wait) != 0 && honest.line() == "+OK";
  }

  const std::string generated = "6f1c09d7b24e83a5f0d19c7e42b86a3d5e07c1f98b2a64d3";
};

TEST_F(BusyUser, RetriesOfAnOldPasswordHoldUpNoLogin) {
  EXPECT_TRUE(overtakes("right", [](int) { return "old"; }));
}

TEST_F(BusyUser, AGuesserOnItsHostHoldsUpNoLoginWithAGeneratedPassword) {
  EXPECT_TRUE(overtakes(generated, [](int guess) { return std::to_string(guess); }));
}

TEST_F(BusyUser, ByDefaultNoPasswordThatCouldWaitIsTaken) {
  config.clients.typed_passwords = config::Clients().typed_passwords;
  write_passwords("desk write right\n");
  EXPECT_THAT([&] { connect(); }, ThrowsMessage<Error>(HasSubstr("could be guessed")));

  write_passwords(fmt::format("desk write {}\ndesk write {}\n", generated, hash_password("s", "right")));
  for (int guess = 0; guess < 200; ++guess) {
    EXPECT_THAT(
        connect().ask(fmt::format("AUTH desk {}\n", guess % 2 == 0 ? "right" : std::to_string(guess))),
        StartsWith("-WRONGPASS this node takes only generated"));
  }
  connect().expect("AUTH desk " + generated + "\n", "+OK\r\n");
}

TEST_F(BusyUser, WrongPasswordsOfTheGeneratedFormAreRefusedAndHoldUpNoLogin) {
  EXPECT_TRUE(overtakes("right", [](int guess) { return fmt::format("{:048x}", guess); }));
  const TestClient client = connect();
  for (int i = 0; i < 5; ++i)
    EXPECT_THAT(client.ask("AUTH desk " + generated + "\n"), StartsWith("-WRONGPASS"));
  EXPECT_EQ(client.line(), "<closed>");
}

TEST_F(BusyUser, APasswordThatMayBeTheDigestOfAWordWaitsItsTurn) {
  EXPECT_FALSE(
      overtakes(generated.substr(0, 32), [](int guess) { return fmt::format("{:032x}", guess); }, 300ms));
}

// A node's log, whose reader is slow or has stopped.
class AuditLog : public Security {
 protected:
  struct Reader : spdlog::sinks::base_sink<std::mutex> {
    void sink_it_(const spdlog::details::log_msg& line) override {  // NOLINT(readability-identifier-naming)
      while (is_stopped) std::this_thread::sleep_for(1ms);
      const std::string_view text(line.payload.data(), line.payload.size());
      if (text.ends_with("not read: user 'default' logged in from 127.0.0.1")) {
        logins += std::stoul(std::string(text));
      } else if (text.starts_with("user 'default' logged in") && ++logins % 50 == 0) {
        std::this_thread::sleep_for(2ms);
      }
      if (text.find("has dropped") != std::string_view::npos) was_told = true;
    }
    void flush_() override {}  // NOLINT(readability-identifier-naming)

    std::atomic<bool> is_stopped{false}, was_told{false};
    std::atomic<std::size_t> logins{0};
  };

  AuditLog() {
    write_passwords("default read right\n");
    spdlog::init_thread_pool(spdlog::details::default_async_q_size, 1);
    spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
        "node", reader, spdlog::thread_pool(), spdlog::async_overflow_policy::overrun_oldest));
  }
  ~AuditLog() override {
    reader->is_stopped = false;
    server.reset();
    spdlog::set_default_logger(usual);
    spdlog::details::registry::instance().set_tp(nullptr);
  }

  void flood() {
    const TestClient client = connect();
    for (std::size_t sent = 0; sent < kLogins; sent += 1000)
      client.expect(repeated("AUTH right\n", 1000), repeated("+OK\r\n", 1000));
  }

  static constexpr std::size_t kLogins = 30'000;
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  const std::shared_ptr<Reader> reader = std::make_shared<Reader>();
};

TEST_F(AuditLog, AFloodOfLoginsWaitsForIt) {
  flood();
  EXPECT_TRUE(eventually([&] { return reader->logins == kLogins; })) << reader->logins;
}

TEST_F(AuditLog, OneThatHasStoppedLocksNobodyOutAndLosesNoLogin) {
  reader->is_stopped = true;
  flood();
  for (std::size_t line = 0; line < kLogins; ++line) spdlog::info("something else");
  reader->is_stopped = false;
  EXPECT_TRUE(eventually([&] { return reader->was_told.load(); }));
  EXPECT_TRUE(eventually([&] { return reader->logins == kLogins; })) << reader->logins;
}

TEST_F(Security, HashedPasswordsAreSalted) {
  // SHA-256 of "abc", from FIPS 180.
  const Passwords passwords(write_passwords(
      "ops admin sha256:a:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad\n"));
  EXPECT_EQ(passwords.check("ops", "bc"), Role::admin);
  EXPECT_EQ(passwords.check("ops", "abc"), Role::none);
  EXPECT_EQ(passwords.check("nobody", "bc"), Role::none);
}

TEST_F(Security, AByteOrderMarkIsNoPartOfTheFirstUser) {
  const Passwords passwords(write_passwords("\xef\xbb\xbfops admin a\r\n"));
  EXPECT_EQ(passwords.check("ops", "a"), Role::admin);
}

TEST_F(Security, ABadPasswordsFileNamesItsLineAndShowsNoSecret) {
  for (const char* line :
       {"b secret read", "b secret", "b read secret more", "a write secret", "b read sha256:secret"}) {
    EXPECT_THAT([&] { const Passwords passwords(write_passwords(fmt::format("a read x\n{}\n", line))); },
                ThrowsMessage<Error>(AllOf(HasSubstr("passwords:2: "), Not(HasSubstr("secret")))));
  }
  chmod(write_passwords("a read x\n").c_str(), 0644);
  EXPECT_THAT([&] { connect(); }, ThrowsMessage<Error>(HasSubstr("chmod 600")));
}

TEST_F(Security, AnInheritedSocketBeyondLoopbackNeedsTlsToo) {
  write_passwords("default admin right\n");
  Fd unbound(socket(AF_INET, SOCK_STREAM, 0));  // Its address is the wildcard, yet nothing can reach it.
  EXPECT_THAT([&] { const Server refused(config, std::move(unbound), *node); },
              ThrowsMessage<Error>(HasSubstr("beyond loopback")));
}

}  // namespace
}  // namespace tidecast::resp
