#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "resp/passwords.hpp"
#include "resp/test_server.hpp"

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
  for (const char* sent : {"HANDOVER 1\n", "CAPACITY 1\n", "SNAPSHOT\n", "LOG 1\n"}) {
    EXPECT_THAT(client.ask(sent), StartsWith("-NOPERM"));
  }
  client.expect("AUTH ops a\nHANDOVER 1\n", "+OK\r\n:1\r\n");
  EXPECT_EQ(connect().ask("HELLO 3 AUTH ops a SETNAME me\n"), "%7");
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
