#include <gmock/gmock.h>

#include "base/random.hpp"
#include "layouts/test_layouts.hpp"
#include "resp/test_server.hpp"
#include "writes/once_record.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Commands = ServerTest;

TEST_F(Commands, WritesAndReadsBinaryValuesInBothProtocols) {
  const TestClient client = connect_raw();
  const std::string value("a\r\n\0b", 5);
  client.expect(request({"put", "k", value}), ":1\r\n");
  client.expect(request({"Read", "k", "none"}), "*3\r\n:1\r\n$5\r\n" + value + "\r\n$-1\r\n");
  EXPECT_EQ(client.ask("HELLO 3\r\nPING\r\n"), "%7");
  while (client.line() != "+PONG") continue;
  client.expect("READAFTER 1 none\n", "*2\r\n:1\r\n_\r\n");
}

TEST_F(Commands, RepliesKeepTheOrderOfARandomPipeline) {
  Random random(1);
  std::string requests;
  std::string replies;
  int last = 1;
  const auto add = [&](const std::string& sent, const std::string& expected) {
    requests += sent;
    replies += expected;
  };
  add("PUT k 1\r\n", ":1\r\n");
  for (int i = 0; i < 3000; ++i) {
    const std::string now = std::to_string(last);
    const std::string next = std::to_string(last + 1);
    switch (random.below(12)) {
      case 0: add("READ k\r\n", fmt::format("*2\r\n:{0}\r\n${1}\r\n{0}\r\n", now, now.size())); break;
      case 1: add("PING\r\n", "+PONG\r\n"); break;
      case 2: add("NOPE\r\n", "-ERR unknown command 'NOPE'\r\n"); break;
      case 3: add("WRITE PUT k x ABSENT k\r\n", "-GUARD 1 exists\r\n"); break;
      case 4: add("LASTONCE me\r\n", ":1000000\r\n"); break;
      case 5:
        add(fmt::format("MULTI\r\nPUT j x\r\nPUT k {}\r\nEXEC\r\n", ++last),
            fmt::format("+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:{0}\r\n:{0}\r\n", next));
        break;
      default:
        add(request({"WRITE", "PUT", "pad", std::string(random.below(20'000), 'p'), "PUT", "k", next}),
            fmt::format(":{}\r\n", ++last));
    }
  }
  connect().expect(requests, replies);
}

TEST_F(Commands, TransactionsAreAllOrNothing) {
  node->declare({"n INT"});
  const TestClient client = connect();
  client.send_as_is("PUTFIELDS n 1 value 1 REMOVE a\n");
  EXPECT_THAT(client.line(), HasSubstr("as many names and values"));
  client.expect("MULTI\nPUT a 1\nDISCARD\nMULTI\nEXEC\n", "+OK\r\n+QUEUED\r\n+OK\r\n+OK\r\n*0\r\n");
  for (const char* bad : {"PUT a\n", "READ a\n", "WRITE INMULTI ONCE me 1 CLAIM 1\n", "WRITE ADD a 0 x\n",
                          "INFO\n", "MULTI\n"}) {
    client.expect("MULTI\nPUT a 1\n", "+OK\r\n+QUEUED\r\n");
    EXPECT_THAT(client.ask(bad), StartsWith("-ERR"));
    EXPECT_THAT(client.ask("EXEC\n"), StartsWith("-EXECABORT"));
  }
  EXPECT_EQ(client.ask("EXEC\n"),
            "-UNKNOWN EXEC without MULTI: an earlier copy may have been applied, or may yet be: spend its "
            "ticket at the primary, or send the whole again with the same ONCE");
  client.expect("MULTI\nWRITE INMULTI ONCE me 1 CLAIM 1\nWRITE ADD n 0 1\nEXEC\n",
                "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n:1\r\n:1\r\n");
  client.expect("MULTI\nREAD a\nREADAFTER 1 a b\nEXEC\n",
                "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n*2\r\n:1\r\n$-1\r\n*3\r\n:1\r\n$-1\r\n$-1\r\n");
}

// The node checks each batch.
TEST_F(Commands, APipelineOfForgetsComesInSmallBatches) {
  std::string requests, replies;
  for (int name = 1; name <= 100; ++name) {
    requests += fmt::format("WRITE FORGET desk{}\n", name);
    replies += fmt::format(":{}\r\n", name);
  }
  connect().expect(requests, replies);
}

TEST_F(Commands, AFewBytesOfManyLargeValuesComeInTheirTurn) {
  const TestClient client = connect();
  std::string ranges = "READRANGE", values;
  for (char key = 'a'; key < 'i'; ++key) {
    client.ask(request({"PUT", std::string(1, key), std::string(kMaxValueBytes, key)}));
    ranges += fmt::format(" {} 7 2", key);
    values += fmt::format("$2\r\n{0}{0}\r\n", key);
  }
  client.expect(ranges + " none 0 1\nPING\n", "*10\r\n:8\r\n" + values + "$-1\r\n+PONG\r\n");
}

TEST_F(Commands, IntegersOfManyLargeValuesAreReadInOneTurn) {
  node->change([](table::Table& table) {
    const std::string entry = layouts::test::active({"k:? n INT rest BYTES"}).entry();
    EXPECT_TRUE(table.put(table::user(layouts::kLayoutsKey), to_bytes(entry), {}));
  });
  const TestClient client = connect();
  std::string ranges = "READINT", values;
  for (int key = 0; key < 8; ++key) {
    client.ask(request({"PUTFIELDS", fmt::format("k:{}", key), "2", "n", std::to_string(key), "rest",
                        std::string(kMaxValueBytes - 16, 0) + "12345678"}));
    ranges += fmt::format(" k:{} 0", key);
    values += fmt::format(":{}\r\n", key);
  }
  client.expect(ranges + " k:none 0\nPING\n", "*10\r\n:8\r\n" + values + "$-1\r\n+PONG\r\n");
  EXPECT_THAT(client.ask(fmt::format("{} k:0 {}\n", ranges, kMaxValueBytes - 8)), StartsWith("-ERR"));
  // A large read would open the table again.
  std::filesystem::rename(file, folder / "aside");
  client.expect(ranges + "\n", "*9\r\n:8\r\n" + values);
}

TEST_F(Commands, ALargeReadInMultiGivesTheRepliesAfterItsLastValue) {
  const TestClient client = connect();
  const std::string value(kMaxValueBytes, 'v');
  client.expect(request({"PUT", "k", value}), ":1\r\n");
  client.expect("MULTI\nREAD a b c d k\nSELECT 0\nEXEC\nPING\n",
                "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n*6\r\n:1\r\n$-1\r\n$-1\r\n$-1\r\n$-1\r\n$262144\r\n");
  EXPECT_TRUE(client.receive(value.size() + 2) == value + "\r\n");
  ASSERT_EQ(client.line(), "+OK");
  EXPECT_EQ(client.line(), "+PONG");
}

TEST_F(Commands, BadRequestsNameTheCauseAndKeepTheConnection) {
  const TestClient client = connect();
  const auto repeat = [](const std::string& verb, std::size_t times, const std::vector<std::string>& part) {
    std::vector<std::string> words{verb};
    while (times-- > 0) words.insert(words.end(), part.begin(), part.end());
    return request(words);
  };
  const std::string largest(kMaxValueBytes, 'v');
  const std::vector<std::pair<std::string, std::string>> cases{
      {"get k\n", "use READ"},
      {"SET k v\n", "use PUT"},
      {"ADD k 0 1\n", "put WRITE before it"},
      {"WRITE PUT k v ONCE me 1\n", "first clause"},
      {"WRITE ONCE me 1 CLAIM 1 PUT k v FORGET me\n", "send FORGET alone"},
      {"WRITE ONCE me 1 PUT k v\n", "needs a claim"},
      {"WRITE ONCE me 1 CLAIM 0\n", "needs a claim"},
      {"WRITE ONCE me 0\n", "request number"},
      {"WRITE PUT k v FLY\n", "unknown clause 'FLY' at index 1"},
      {"WRITE PATCH k 0\n", "PATCH key offset bytes"},
      {"WRITE ATMOSTKEY k 0 j\n", "ATMOSTKEY key field bound_key bound_field"},
      {"WRITE ATLEASTKEY k 0 j -1\n", "an offset"},
      {"WRITE ATMOSTKEY k 0 j 0 FLY\n", "unknown clause 'FLY' at index 1"},
      {request({"WRITE", "ATMOSTKEY", "k", "0", std::string(kMaxKeyBytes + 1, 'j'), "0"}), "key too long"},
      {"PATCH k -1 v\n", "offset"},
      {"PUT k v PUT j w\n", "PUT key value"},
      {"WRITE ATMOST k 0 9223372036854775808\n", "an integer"},
      {"WRITE ATMOST k 0 1\n", "no layout"},
      {"WRITE PUTFIELDS k 2 a 1\n", "PUTFIELDS key count name value"},
      {"PATCHFIELDS k 0 a 1\n", "a count of fields"},
      {"LAYOUT drop INT\n", "a drop needs a number"},
      {"LAYOUTAFTER 0 DROP a b\n", "LAYOUTAFTER seq DROP pattern"},
      {"LAYOUTAFTER 0 a INT\n", "DECLARE, ADOPT, ACCEPT, DROP"},
      {"LAYOUT ADOPT a\n", "a pattern and fields"},
      {"READAFTER 9007199254740992 k\n", "sequence number"},
      {"READRANGE k 0 8 j\n", "key offset length"},
      {"READRANGE k -1 8\n", "an offset"},
      {"READRANGEAFTER 0 k 0 4294967296\n", "a length"},
      {repeat("READRANGE", kMaxReadKeys + 1, {"k", "0", "8"}), "too many ranges"},
      {"LIST k -1\n", "a cursor"},
      {"SCAN 0\n", "use LIST"},
      {"PATIENCE soon\n", "'soon'"},
      {request({"A\r\n+OK"}), "'A\\x0d\\x0a+OK'"},
      {request({"READ", std::string(kMaxKeyBytes + 1, 'k')}), "key too long"},
      {request({"PUT", "k", largest + "v"}), "262144"},
      {repeat("READ", kMaxReadKeys + 1, {"k"}), "too many keys"},
      {repeat("READ", 6000, {"k"}), "too many keys"},
      {repeat("READ", 200'000, {"k"}), "request too large"},
      {repeat("WRITE", kMaxClauses + 1, {"REMOVE", "k"}), "too many clauses"},
      {repeat("WRITE", 4, {"PUT", "k", largest}), "1048576"},
      {repeat("WRITE", 9, {"PUT", "k", largest}), "1048576"},
  };
  for (const auto& [sent, cause] : cases) EXPECT_THAT(client.ask(sent), HasSubstr(cause));
  EXPECT_EQ(client.ask(repeat("WRITE", 4, {"PUT", "k", largest.substr(1)})), ":1");
  EXPECT_EQ(client.ask(repeat("WRITE", kMaxClauses, {"PATCH", std::string(kMaxKeyBytes, 'k'), "0", ""})),
            ":2");
  node->declare({"n:? INT"});
  const std::string half = "n:" + std::string(kMaxKeyBytes / 2 - 2, 'k');
  EXPECT_EQ(client.ask(repeat("WRITE", kMaxClauses, {"ATMOSTKEY", half, "0", half, "0"})), ":3");
}

TEST_F(Commands, AReadOfNoRangesTellsTheNumber) {
  const TestClient client = connect();
  client.expect("PUT k v\nREADRANGEAFTER 1\n", ":1\r\n*1\r\n:1\r\n");
  EXPECT_THAT(client.ask("READRANGEAFTER 2\n"), StartsWith("-BEHIND"));
  client.expect("MULTI\n", "+OK\r\n");
  EXPECT_THAT(client.ask("READRANGEAFTER 1\n"), HasSubstr("needs a key"));
}

TEST_F(Commands, AParkedReadBlocksNobodyAndIsServedWhenItsNumberComes) {
  const TestClient waiting = connect();
  EXPECT_THAT(waiting.ask("READAFTER 1 k\n"), StartsWith("-BEHIND"));
  waiting.expect("PATIENCE 60000000\nREADAFTER 1 k\nPING\n", "+OK\r\n");
  connect().expect("PUT k v\n", ":1\r\n");
  waiting.expect("", "*2\r\n:1\r\n$1\r\nv\r\n+PONG\r\n");
}

TEST_F(Commands, ReadsEndWithTheirAgeAndKeepToTheConnectionsLimit) {
  const TestClient client = connect();
  node->declare({"n:? INT"});
  const std::string large(200'000, 'v');
  client.expect(request({"PUT", "large", large}), ":1\r\n");
  node->change([](table::Table& table) { table.serve_until(Clock::now() + 1h, Clock::now() - 20ms); });
  client.expect("CLIENT SETNAME desk+ages\nCLIENT AGES\n", "+OK\r\n+OK\r\n");
  const auto expect_age_after = [&](const std::string& sent, const std::string& reply) {
    client.expect(sent, reply);
    EXPECT_THAT(std::stoll(client.line().substr(1)) * 1us,
                testing::AllOf(testing::Ge(20ms), testing::Lt(10min)));
  };
  expect_age_after("READ k\n", "*3\r\n:1\r\n$-1\r\n");
  expect_age_after("READINT n:1 0\n", "*3\r\n:1\r\n$-1\r\n");
  expect_age_after("MULTI\nREAD k\nEXEC\n", "+OK\r\n+QUEUED\r\n*1\r\n*3\r\n:1\r\n$-1\r\n");
  expect_age_after("READ k k k k k large\n",
                   "*8\r\n:1\r\n$-1\r\n$-1\r\n$-1\r\n$-1\r\n$-1\r\n$200000\r\n" + large + "\r\n");

  client.expect("CLIENT SETNAME desk+maxage=19000+ages\nMAXAGE 19000\nCLIENT SETNAME x\n",
                repeated("+OK\r\n", 3));
  for (const char* read : {"READ k\n", "READINT n:1 0\n", "LIST k 0\n", "FIND n:?:* 1\n"})
    EXPECT_THAT(client.ask(read), StartsWith("-STALE max_age ")) << read;
  connect().expect("READ k\n", "*2\r\n:1\r\n$-1\r\n");
  client.expect("CLIENT SETNAME +MaxAge=3600000000\n", "+OK\r\n");
  expect_age_after("READ k\n", "*3\r\n:1\r\n$-1\r\n");
  EXPECT_THAT(client.ask("MAXAGE -1\n"), StartsWith("-ERR"));
}

// K2412
TEST_F(Commands, OnlyAWholeFlagInANameCounts) {
  const TestClient client = connect();
  client.expect("CLIENT SETNAME app+agestore+explainer+maxagent\nREAD k\n", "+OK\r\n*2\r\n:0\r\n$-1\r\n");
  EXPECT_EQ(client.ask("WRITE ABSENT k\n"), "-GUARD 0 exists");
}

// K2103, K2105
TEST_F(Commands, WhatAPoolWouldLoseInSilenceIsRefused) {
  const TestClient client = connect();
  client.expect("CLIENT SETNAME +bytes\n", "+OK\r\n");
  EXPECT_THAT(client.ask("CHANGES NEXT\n"), HasSubstr("pass the last reply's cursor"));
  client.expect("CLIENT RAW\n", "+OK\r\n");
  EXPECT_THAT(client.ask("MAXAGE 500\n"), HasSubstr("put +maxage=500 in"));
  EXPECT_THAT(client.ask("CLIENT AGES\n"), HasSubstr("put +ages in"));
  for (const std::string name : {"+maxage", "+maxage=", "+maxage=1ms", "+maxage:5", "a+max_age=5+bytes"}) {
    const TestClient misnamed = connect();
    EXPECT_THAT(misnamed.ask("CLIENT SETNAME " + name + "\nREAD k\n"), HasSubstr("+maxage")) << name;
    EXPECT_EQ(misnamed.line(), "<closed>");
  }
}

TEST_F(Commands, RefusalsAreNamedAndCounted) {
  const TestClient client = connect();
  node->change([](table::Table& table) {
    table.discard({1}, {10});
    table.publish({11});
  });
  EXPECT_THAT(client.ask("READAFTER 5 k\n"), StartsWith("-ERR DISCARDED "));
  node->change([](table::Table& table) { table.publisher().withdraw(table::Condition::gap); });
  EXPECT_THAT(client.ask("READ k\n"), StartsWith("-STALE gap "));
  EXPECT_THAT(client.receive(std::stoi(client.ask("INFO\n").substr(1))), HasSubstr("\nreads_refused:1\r\n"));
}

TEST_F(Commands, ATruncatedListOfNamesGivesNoDiscardedNumber) {
  node->change([](table::Table& table) {
    for (int name = 0; name < 130'000; ++name)
      ASSERT_TRUE(writes::OnceRecord(std::to_string(100'000 + name), false).claim(table, {}, {1}));
    for (std::uint64_t first = 1; first < 100; first += 2) table.discard({first}, {first});  // Scanned last.
    table.publish({100});
  });
  const TestClient client = connect();
  client.expect("ONCENAMES\n", "*100000\r\n*3\r\n$6\r\n");
  client.line();
  client.expect("", ":0\r\n:0\r\n");
}

TEST_F(Commands, AListOfNamesCountsALaterClaimAsAWrite) {
  node->change([](table::Table& table) {
    ASSERT_TRUE(writes::OnceRecord("a", false).claim(table, {}, {1}));
    ASSERT_TRUE(writes::OnceRecord("b", false).claim(table, {}, {2}));
    ASSERT_TRUE(writes::OnceRecord("a", false).claim(table, {.first_claim = 1}, {3}));
    table.publish({3});
  });
  connect().expect("ONCENAMES\n", "*2\r\n*3\r\n$1\r\nb\r\n:0\r\n:2\r\n*3\r\n$1\r\na\r\n:0\r\n:3\r\n");
}

// The reload begins a little later each time, and so sometimes just as the command's thread starts.
TEST_F(Commands, AListOfNamesIsWholeOrRefusedAsAReloadBegins) {
  const TestClient client = connect();
  client.expect("PATIENCE 0\n", "+OK\r\n");
  for (Duration delay{}; delay < 300us && !HasFailure(); delay += 2us) {
    node->change([&](table::Table& table) {
      ASSERT_TRUE(writes::OnceRecord("a", false).claim(table, {}, {1}));
      table.publish({1});
      table::serve(table);
      client.send("ONCENAMES\n");
      for (const Instant end = Clock::now() + delay; Clock::now() < end;) continue;
      table.clear();
    });
    if (const std::string reply = client.line(); !reply.starts_with('-')) {
      ASSERT_EQ(reply, "*1");
      client.expect("", "*3\r\n$1\r\na\r\n:0\r\n:1\r\n");
    }
  }
}

TEST_F(Commands, ATruncatedListOfNamesHasTheLongestIdle) {
  node->change([](table::Table& table) {
    for (std::uint64_t name = 1; name <= 130'000; ++name)
      ASSERT_TRUE(writes::OnceRecord(std::to_string(name), false).claim(table, {}, {name}));
    table.publish({130'000});
  });
  connect().expect("ONCENAMES\n", "*100000\r\n*3\r\n$1\r\n1\r\n:0\r\n:1\r\n*3\r\n$1\r\n2\r\n");
}

TEST_F(Commands, AHigherNumberInMultiDoesNotHideADiscardedOne) {
  const TestClient client = connect();
  node->change([](table::Table& table) {
    table.discard({2}, {10});
    table.publish({11});
  });
  const std::string queued = "+OK\r\n+QUEUED\r\n+QUEUED\r\n";
  client.expect("MULTI\nREADAFTER 1 a\nREADAFTER 11 b\nEXEC\n",
                queued + "*2\r\n*2\r\n:11\r\n$-1\r\n*2\r\n:11\r\n$-1\r\n");
  client.expect("MULTI\nREADAFTER 5 a\nREADAFTER 11 b\nEXEC\n", queued);
  EXPECT_THAT(client.line(), StartsWith("-ERR DISCARDED "));
}

TEST_F(Commands, AReadNeverSeesLessThanTheConnectionWrote) {
  const TestClient client = connect();
  client.expect("PUT k v\n", ":1\r\n");
  node->change([](table::Table& table) {
    table.clear();
    table::serve(table);
  });
  EXPECT_THAT(client.ask("READ k\n"), StartsWith("-BEHIND"));
}

TEST_F(Commands, ASeveredConnectionStillReadsButNeverWrites) {
  const TestClient client = connect();
  node->deposed = true;
  EXPECT_EQ(client.ask("PUT k v\n"), "-NOTPRIMARY 127.0.0.1:9");
  node->deposed = false;
  client.expect("PUT k v\nREAD k\n", "-NOTPRIMARY 127.0.0.1:9\r\n*2\r\n:0\r\n$-1\r\n");
  connect().expect("PUT k v\n", ":1\r\n");
}

TEST_F(Commands, QuestionsAndBackgroundCommandsAnswerInOrder) {
  const TestClient client = connect_raw();
  client.expect(
      "PUT k v\nSNAPSHOT\nHANDOVER 2\nHANDOVER\nSTATEHASH\nNODES\n",
      ":1\r\n$3\r\none\r\n$3\r\ntwo\r\n+OK\r\n:2\r\n-NOTPRIMARY\r\n*2\r\n:7\r\n$16\r\n0000000000000abc\r\n"
      "*2\r\n$8\r\nnode:0\r\n\r\n$8\r\nnode:1\r\n\r\n");
  node->snapshot_fails = true;
  client.expect("SNAPSHOT\n", "$3\r\none\r\n-ERR the snapshot ends here\r\n");
}

TEST_F(Commands, QuitAndHalfCloseWaitForEarlierReplies) {
  const TestClient quitting = connect();
  quitting.expect("PUT k v\nQUIT\nPUT k w\n", ":1\r\n+OK\r\n");
  EXPECT_EQ(quitting.line(), "<closed>");
  const TestClient closing = connect();
  closing.send("PUT j v\nREAD k\n");
  shutdown(closing.fd(), SHUT_WR);
  EXPECT_EQ(closing.receive(100), ":2\r\n*2\r\n:2\r\n$1\r\nv\r\n");
}

}  // namespace
}  // namespace tidecast::resp
