// Which nodes a client learns of, and which it trusts.
#include "client/cluster.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <poll.h>

#include "client/search.hpp"
#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;

const std::string kServed = "*2\r\n:5\r\n$-1";
std::atomic<const char*> moving_name = nullptr;

ScriptedNode::Override refuse_logins() {
  return [](const Reply&) { return "-WRONGPASS invalid username-password pair"; };
}

TEST(Cluster, AClientNeverMovesToAnotherCluster) {
  ScriptedNode live({":0", ":5"}, "role:primary\r\nepoch:1\r\ncluster_id:aa");
  ScriptedNode drill({":6", kServed}, "role:primary\r\nepoch:9\r\ncluster_id:bb");
  Client client({.servers = {live.server(), drill.server()}, .name = "c", .timeout = 100ms, .silence = 60s});
  client.last_request();
  EXPECT_EQ(client.write(Write()).sequence, 5);
  live.begin_to_stop();
  EXPECT_THROW((void)client.write(Write()), Unavailable);
  EXPECT_FALSE(client.read({"a"}));
  EXPECT_THAT(drill.heard(), ElementsAre());
}

TEST(Cluster, VotersThatAnotherClusterToldOfAreForgotten) {
  ScriptedNode drill_voter({}, "role:primary\r\ncluster_id:bb");
  ScriptedNode drill({"-BEHIND"}, "role:replica\r\ncluster_id:bb\r\nprimary:" + drill_voter.server());
  ScriptedNode voter({kServed}, "role:primary\r\ncluster_id:aa");
  ScriptedNode live({kServed, "-BEHIND"}, "role:replica\r\ncluster_id:aa\r\nprimary:" + voter.server());
  ClientOptions settings = options({drill.server(), live.server()});
  settings.read_tries = 3;
  Client client(settings);
  ASSERT_TRUE(client.read({"a"}));
  std::this_thread::sleep_for(110ms);  // Until it asks for the voters again, and shuns nobody.
  EXPECT_TRUE(client.read({"a"}));
}

void accept_login(const Fd& socket) {
  std::string request(4 + RequestSum::kFramedBytes, 0), reply = "+OK\r\n";
  recv(socket.get(), request.data(), request.size(), MSG_WAITALL);
  std::array<char, kReplySumBytes> sum;
  reply.append(sum.data(), put_reply_sum(sum.data(), message_crc(reply), RequestSum::of(request)->tag));
  ASSERT_EQ(send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL), reply.size());
}

TEST(Cluster, ALoginThatOutlastsItsTryKeepsItsPlace) {
  const Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const std::string server = local_address(listener.get()).to_string();
  Dialer dialer({server}, {.password = "right"});
  for (int tries = 0; tries < 2; ++tries) EXPECT_THROW(dialer.open(server, 20ms), ConnectionLost);
  const Fd first(accept(listener.get(), nullptr, nullptr));
  accept_login(first);
  EXPECT_EQ(local_address(dialer.open(server, 20ms).fd()), remote_address(first.get()));
}

TEST(Cluster, AKeptLoginEndsWithItsNode) {
  const Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const std::string server = local_address(listener.get()).to_string();
  Dialer dialer({server}, {.password = "right"});
  EXPECT_THROW(dialer.open(server, 20ms), ConnectionLost);
  const Fd first(accept(listener.get(), nullptr, nullptr));
  accept_login(first);
  shutdown(first.get(), SHUT_WR);
  EXPECT_THROW(dialer.open(server, 20ms), ConnectionLost) << "nobody answers its new login";
}

TEST(Cluster, AnotherClustersEpochDeposesNoPrimary) {
  ScriptedNode live({":0"}, "role:primary\r\nepoch:1\r\ncluster_id:aa");
  std::atomic<int> copies = 0;
  live.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "WRITE") return std::nullopt;
    if (++copies == 1) std::this_thread::sleep_for(200ms);
    return ":5";
  });
  ScriptedNode drill({}, "role:standby\r\nepoch:9\r\ncluster_id:bb\r\nprimary:" + live.server());
  EXPECT_EQ(Client(options({live.server(), drill.server()})).write(Write()).sequence, 5);
  EXPECT_EQ(copies, 1);
}

TEST(Cluster, OneNodeThatRefusesTheLoginIsPassedOver) {
  ScriptedNode stale({}), primary({":0", ":5", kServed});
  stale.override_with(refuse_logins());
  EXPECT_EQ(Client(options({stale.server(), primary.server()})).write(Write()).sequence, 5);
  EXPECT_TRUE(Client(options({stale.server(), primary.server()})).read({"a"}));
}

TEST(Cluster, AReadThatOneNodeForbidsIsTriedOnAnother) {
  ScriptedNode stale({"-NOPERM this user may not read 'a'", "-NOPERM this user may not read 'a'"});
  ScriptedNode fresh({kServed});
  EXPECT_TRUE(Client(options({stale.server(), fresh.server()})).read({"a"}));
  EXPECT_THROW((void)Client(options({stale.server()})).read({"a"}), Rejected);
}

TEST(Cluster, AListedNameThatDoesNotResolveIsPassedOver) {
  const std::string gone = "gone..node:7400";  // The resolver refuses it without asking a server.
  ScriptedNode primary({":0", ":5", kServed});
  EXPECT_EQ(Client(options({gone, primary.server()})).write(Write()).sequence, 5);
  EXPECT_TRUE(Client(options({gone, primary.server()})).read({"a"}));
  EXPECT_THROW(Client(options({gone})), Error);
  EXPECT_THROW(Client(options({"no port", primary.server()})), Error);
}

TEST(Cluster, ALoginThatThePrimaryOrEveryNodeRefusesFailsAtOnce) {
  ScriptedNode primary({}), other({}), standby({}, "role:standby\r\nprimary:" + primary.server());
  primary.override_with(refuse_logins());
  other.override_with(refuse_logins());
  EXPECT_THROW((void)Client(options({standby.server()})).write(Write()), Rejected);
  Client client(options({other.server(), primary.server()}));
  EXPECT_THROW((void)client.write(Write()), Rejected);
  EXPECT_THROW((void)client.read({"a"}), Rejected);
}

TEST(Cluster, AReaderAsksThePrimaryForTheVotersUntilItHasAnswered) {
  ScriptedNode voter({kServed}, "role:standby"), primary({});
  std::atomic<int> asked = 0;
  primary.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "NODES") return std::nullopt;
    const std::string node = "node:1\r\naddress:" + voter.server();
    return ++asked == 1 ? ScriptedNode::kHangUp : fmt::format("*1\r\n${}\r\n{}", node.size(), node);
  });
  ScriptedNode replica(std::deque(1000, kServed), "role:replica\r\nprimary:" + primary.server());
  Client client(options({replica.server()}));
  for (int read = 0; read < 500 && asked < 2; ++read, std::this_thread::sleep_for(10ms))
    ASSERT_TRUE(client.read({"a"}));
  replica.begin_to_stop();
  primary.begin_to_stop();
  EXPECT_TRUE(client.read({"a"}));
}

TEST(Cluster, ASilentBystanderDoesNotHoldUpTheSearch) {
  const Fd frozen = listen_on(Address::parse("127.0.0.1:0"));
  ScriptedNode primary({":0", ":5"});
  Client client({.servers = {local_address(frozen.get()).to_string(), primary.server()},
                 .name = "c",
                 .timeout = 60s,
                 .silence = 20s});
  const Instant start = Clock::now();
  EXPECT_EQ(client.write(Write()).sequence, 5);
  EXPECT_LT(Clock::now() - start, 15s);
}

TEST(Cluster, ASilentBystanderDoesNotUseUpATimeoutShorterThanTheSilence) {
  const Fd frozen = listen_on(Address::parse("127.0.0.1:0"));
  ScriptedNode primary({":0", ":5"});
  Client client({.servers = {local_address(frozen.get()).to_string(), primary.server()},
                 .name = "c",
                 .timeout = 10s,
                 .silence = 11s});
  EXPECT_EQ(client.write(Write()).sequence, 5);
}

TEST(Cluster, VotersAreAskedAboutASilentPrimaryBeforeReplicas) {
  ScriptedNode primary({}), replica({}, "role:replica"), voter({}, "role:standby");
  primary.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "NODES") return std::nullopt;
    const std::string node = "node:1\r\naddress:" + voter.server();
    return fmt::format("*1\r\n${}\r\n{}", node.size(), node);
  });
  Cluster cluster({primary.server(), replica.server()}, {}, 60s);
  cluster.connect_to_primary(Clock::now());
  std::atomic<const ScriptedNode*> first = nullptr;
  for (ScriptedNode* node : {&replica, &voter}) {
    node->override_with([&first, node](const Reply&) {
      first = node;
      return std::nullopt;
    });
  }
  cluster.on_silence(Witness::kLeastSilence);
  for (const Instant end = Clock::now() + 20s; !first && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  EXPECT_EQ(first, &voter);
}

TEST(Cluster, ALongSearchSlowsDown) {
  std::atomic<int> visits = 0;
  ScriptedNode voter({}, "role:standby");
  voter.override_with([&](const Reply& command) {
    visits += command.items[0] == "NODES" ? 1 : 0;
    return std::nullopt;
  });
  Cluster cluster({voter.server()}, {}, 60s);
  EXPECT_THROW(cluster.connect_to_primary(Clock::now() + 1s), ConnectionLost);
  EXPECT_LT(visits, 100);
}

TEST(Cluster, ALongSearchGoesOnCallingAVoterThatAnswered) {
  const Fd silent = listen_on(Address::parse("127.0.0.1:0"));
  std::atomic<int> calls = 0;  // Beyond those of its visits.
  ScriptedNode voter({}, "role:standby\r\nprimary:" + local_address(silent.get()).to_string());
  voter.override_with([&](const Reply& command) {
    calls += command.items[0] == "INFO" ? 1 : -1;
    return std::nullopt;
  });
  Cluster cluster({voter.server()}, {}, 300ms);
  for (int searches = 0; searches < 10 && calls < 2; ++searches)
    EXPECT_THROW(cluster.connect_to_primary(Clock::now() + 1500ms), ConnectionLost);
  EXPECT_GE(calls, 2);
}

TEST(Search, ALostNodeGetsShortTriesAgainOnceAnotherAnswers) {
  Search search(5s, 1h);
  const Duration first = search.timeout_for("silent", 1h);
  search.on_loss("silent", true);
  search.on_answer("near", "", false);
  EXPECT_EQ(search.timeout_for("silent", 1h), 2 * first);
  search.on_loss("silent", false);
  search.on_answer("near", "", false);
  EXPECT_EQ(search.timeout_for("silent", 1h), first);
}

TEST(Cluster, ThePrimaryIsReachedThoughItsNameHasMoved) {
  ScriptedNode primary({":0", ":5"});
  const std::string port = primary.server().substr(primary.server().rfind(':'));
  ScriptedNode standby({}, "role:standby\r\nprimary:" + primary.server(), "127.0.0.2" + port);
  moving_name = "127.0.0.1";
  Client client({.servers = {"moving.test" + port}, .name = "c", .timeout = 5s, .silence = 60s});
  moving_name = "127.0.0.2";
  EXPECT_EQ(client.write(Write()).sequence, 5);
}

TEST(Cluster, ANameLeadsPastAFrozenNodeAndThenStartsWithTheOneThatAnswered) {
  ScriptedNode node({}, "role:replica\r\nserving:1\r\nprimary:127.0.0.1:1", "127.0.0.2:0");
  const std::string port = node.server().substr(node.server().rfind(':'));
  const Fd frozen = listen_on(Address::parse("127.0.0.3" + port));
  Cluster cluster({"two.test" + port}, {}, 2s);
  EXPECT_EQ(cluster.connect("two.test" + port).address().to_string(), node.server());
  const Fd first{accept(frozen.get(), nullptr, nullptr)};
  cluster.connect("two.test" + port);
  EXPECT_EQ(await_events(frozen.get(), POLLIN, 0s), 0);
}

TEST(Cluster, ANameLeadsPastANodeThatKnowsNoPrimaryOrRefusesTheLogin) {
  for (const char* login : {"+OK", "-WRONGPASS no"}) {
    ScriptedNode node({"+OK"}, "role:primary", "127.0.0.2:0");
    const std::string port = node.server().substr(node.server().rfind(':'));
    ScriptedNode first({login}, "role:standby\r\nprimary:", "127.0.0.3" + port);
    EXPECT_EQ(dial("two.test" + port, {.password = "p"}, 60s).address().to_string(), node.server());
  }
}

// The primaries of a book's two sites, which "two.test" leads to in this order.
class TwoAddresses : public testing::Test {
 protected:
  static std::string info(std::string_view cluster, std::string_view closed, int moves = 0) {
    return fmt::format(
        "role:primary\r\ncluster_id:{}\r\nbook_id:aa\r\nsite_moves:{}\r\nsite_role:{}\r\nsite_closed:{}",
        cluster, moves, closed == "warm" ? closed : "paired", closed);
  }
  // `read` is its answer to each read, and `delay` is how long INFO takes.
  static void become(ScriptedNode& node, const std::string& info, const std::string& read = kServed,
                     Duration delay = {}) {
    node.override_with([=](const Reply& command) -> std::optional<std::string> {
      if (command.items[0].value_or("").starts_with("READ")) return read;
      if (command.items[0] != "INFO") return std::nullopt;
      std::this_thread::sleep_for(delay);
      return fmt::format("${}\r\n{}", info.size(), info);
    });
  }

  ScriptedNode second{{}, "", "127.0.0.2:0"};
  const std::string port = second.server().substr(second.server().rfind(':'));
  ScriptedNode first{{}, "", "127.0.0.3" + port};
  const std::string name = "two.test" + port;
};

TEST_F(TwoAddresses, ANameLeadsPastASiteThatDoesNotServe) {
  become(second, info("bb", ""));
  for (const char* closed : {"warm", "yielded", "no_lease"}) {
    become(first, info("aa", closed));
    EXPECT_EQ(dial(name, {}, 60s).address().to_string(), second.server()) << closed;
  }
}

TEST_F(TwoAddresses, ANameLeadsPastAnotherCluster) {
  become(first, "role:primary\r\ncluster_id:cc");
  become(second, "role:standby\r\ncluster_id:aa");
  Cluster cluster({name}, {}, 60s, Cluster::Site::live);
  cluster.roster().stay_with("aa");
  EXPECT_EQ(cluster.connect(name).address().to_string(), second.server());
}

TEST_F(TwoAddresses, AReaderFollowsASwitchAndACommandDoesNot) {
  become(first, info("aa", ""));
  become(second, info("bb", "warm"), "-STALE warm 0");
  Client client(options({name}));
  Cluster command({name}, {}, 60s);
  EXPECT_TRUE(client.read({"a"}));
  command.connect(name);
  become(first, info("aa", "warm", 1), "-STALE warm 0");
  become(second, info("bb", "", 1));
  EXPECT_TRUE(client.read({"a"}));
  EXPECT_EQ(command.connect(name).cluster_id(), "aa");
}

TEST_F(TwoAddresses, ANameLeadsPastANodeThatDoesNotServe) {
  become(first, info("aa", "") + "\r\nserving:0");
  become(second, info("aa", "") + "\r\nserving:1");
  EXPECT_EQ(dial(name, {}, 60s).address().to_string(), second.server());
}

TEST_F(TwoAddresses, AReadMovesOnFromANodeThatRefusesIt) {
  const std::string sound = info("aa", "") + "\r\nserving:1";
  become(first, sound);
  become(second, sound);
  Client client(options({name}));
  EXPECT_TRUE(client.read({"a"}));
  become(first, sound, "-STALE max_age 5000");
  EXPECT_TRUE(client.read({"a"}));
}

TEST_F(TwoAddresses, ASearchGivesTheFartherSiteTimeToAnswer) {
  become(first, info("aa", "warm"));
  become(second, info("bb", ""), kServed, 120ms);
  Cluster cluster({name}, {}, 60s, Cluster::Site::live);
  EXPECT_EQ(cluster.connect_to_primary(Clock::now() + 20s).cluster_id(), "bb");
}

TEST(Cluster, EachAddressOfANameIsTried) {
  ScriptedNode node({kServed}, "role:replica", "127.0.0.2:0");
  const std::string port = node.server().substr(node.server().rfind(':'));
  const Fd refuses = bind_to(Address::parse("127.0.0.3" + port));
  EXPECT_TRUE(Client(options({"two.test" + port})).read({"a"}));
}

}  // namespace
}  // namespace tidecast::client

// Resolves "moving.test" to whichever address the test has chosen, and "two.test" to two.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints, addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host && std::string_view(host) == "two.test") {
    const int status = real("127.0.0.3", port, hints, found);
    return status != 0 ? status : real("127.0.0.2", port, hints, &(*found)->ai_next);
  }
  const bool is_ours = host && std::string_view(host) == "moving.test";
  return real(is_ours ? tidecast::client::moving_name.load() : host, port, hints, found);
}
