#include "config/config.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "base/test_scratch.hpp"

namespace tidecast::config {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Settings : public testing::Test {
 protected:
  Config load_text(const std::string& text) const {
    std::ofstream(file) << text;
    return load(file);
  }

  const Scratch scratch;
  const std::filesystem::path file = scratch / "node.toml";
  const std::string required = "node = 7\ninterface = 'eth9'\nkey_file = 'key'\ntable = '/dev/shm/t'\n";
};

TEST_F(Settings, DefaultsAreSafeAndPathsFollowTheFile) {
  const Config config = load_text(required);
  EXPECT_EQ(config.clients.listen.to_string(), "127.0.0.1:7400");
  EXPECT_FALSE(config.metrics.listen);
  EXPECT_EQ(config.key_file, file.parent_path() / "key");
  EXPECT_EQ(config.table, "/dev/shm/t");
}

TEST_F(Settings, OnlyALargePlainReplicaKeepsTheFramesOfAPause) {
  EXPECT_EQ(load_text(required).ring_frames, 16384);
  EXPECT_EQ(load_text(required + "ring_frames = 64").ring_frames, 64);
  for (const char* other : {"memory = '512MiB'", "link = 'xdp'"})
    EXPECT_EQ(load_text(required + other).ring_frames, 1024);
  EXPECT_EQ(load_text("node = 0\ndata = 'd'" + required.substr(required.find('\n'))).ring_frames, 1024);
}

TEST_F(Settings, AVoterThatPollsDecidesOnItsAppliersCoresUnlessOthersAreSet) {
  const std::string voter =
      "node = 0\ndata = 'd'\napplier_cores = [0]" + required.substr(required.find('\n'));
  EXPECT_EQ(load_text(voter + "idle = 'spin'").sequencer_cores, std::vector{0});
  EXPECT_TRUE(load_text(voter + "idle = 'spin'\nsequencer_cores = []").sequencer_cores.empty());
  EXPECT_TRUE(load_text(voter).sequencer_cores.empty());
}

TEST_F(Settings, ALogInMemoryHasASmallShareUnlessOneIsSet) {
  const std::string in_memory = required + "[storage]\nallow_volatile = true\n";
  EXPECT_EQ(load_text(in_memory).storage.largest_share, 1ULL << 30);
  EXPECT_EQ(load_text(in_memory + "largest_share = '3GiB'\n").storage.largest_share, 3ULL << 30);
}

TEST_F(Settings, ReadsEachKindOfValue) {
  const Config config =
      load_text(required +
                "memory = '2GiB'\nretransmit_buffer = 8388608\nlink = 'xdp'\nidle = 'yield'\ncore = 0\n"
                "[clients]\nlisten_fd = 3\ncores = [0]\npatience = '0'\n");
  EXPECT_EQ(config.memory, 2ULL << 30);
  EXPECT_EQ(config.retransmit_buffer, 8ULL << 20);
  EXPECT_EQ(config.link, link::Type::xdp);
  EXPECT_EQ(config.idle, Idle::yield);
  EXPECT_EQ(config.core, 0);
  EXPECT_EQ(config.clients.listen_fd, 3);
  EXPECT_EQ(config.clients.cores, std::vector{0});
  EXPECT_EQ(config.clients.patience, 0s);
}

TEST_F(Settings, ScaleLeavesStalenessAndNamedTimersAlone) {
  const replication::Timers usual;
  const auto timers = load_text(required + "[timers]\nscale = 4\nprobe = '1s'\n").timers;
  EXPECT_EQ(timers.election, 4 * usual.election);
  EXPECT_EQ(timers.staleness, usual.staleness);
  EXPECT_EQ(timers.probe, 1s);
}

TEST_F(Settings, OnlyANodeThatSpinsOnACoreOfItsOwnFailsOverSoonerThanAnElectionTakes) {
  const auto failover = [&](const std::string& more) { return load_text(required + more).timers.failover; };
  const std::string polling = "idle = 'spin'\ncore = 0\n";
  for (const char* other : {"", "core = 0\n", "idle = 'spin'\n", "idle = 'yield'\ncore = 0\n"})
    EXPECT_EQ(failover(other), 25ms) << other;
  EXPECT_EQ(failover(polling), 12ms);
  EXPECT_EQ(failover(polling + "[timers]\nelection = '2s'\n"), 960ms);
  EXPECT_EQ(failover(polling + "[timers]\nheartbeat = '500us'\n"), 20ms);
}

TEST_F(Settings, MistakesNameTheirLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"memroy = '1G'", ":5: memroy: unknown setting"},
      {"memory = 'lots'", ":5: memory: 'lots' is not a size"},
      {"memory = 1.5", ":5: memory: must be a string"},
      {"retransmit_buffer = '1MiB'", ":5: retransmit_buffer: must be from 4MiB"},
      {"link = 'udp'", R"(:5: link: must be "packet" or "xdp")"},
      {"ring_frames = 1000", ":5: ring_frames: must be a power of two"},
      {"background_cores = [99999]", ":5: background_cores: must be a whole number"},
      {"sequencer_cores = [0]", ":5: sequencer_cores: needs a core other than `core`, and `idle`"},
      {"sequencer_cores = [0, 0]\nidle = 'spin'", ":5: sequencer_cores: threads that spin need a core each"},
      {"sequencer_cores = [0, 0, 0, 0, 0, 0, 0, 0, 0]\nidle = 'yield'",
       ":5: sequencer_cores: may name 8 cores"},
      {"sequencer_core = 0\nsequencer_cores = [0]\nidle = 'spin'", ":5: sequencer_core: is short for one"},
      {"sender_cores = [0, 0]", ":5: sender_cores: needs a core other than `core`, and `idle`"},
      {"sender_core = 0\nsender_cores = [0]\nidle = 'spin'", ":5: sender_core: is short for one"},
      {"sender_cores = [0, 0, 0, 0, 0]\nidle = 'yield'", ":5: sender_cores: may name 4 cores at most"},
      {"sender_core = 0", ":5: sender_core: needs a core other than `core`, and `idle`"},
      {"sender_core = 0\nsequencer_core = 0\nidle = 'spin'", ":5: sender_core: needs a core other than `seq"},
      {"clients = 3", ":5: clients: must be a table"},
      {"memory = ", ":5: "},
      {"[clients]\nnode = 1", ":6: clients.node: unknown setting"},
      {"[clients]\nthreads = '2'", ":6: clients.threads: must be a whole number"},
      {"[clients]\npatience = 1000", ":6: clients.patience: '1000' is not a time"},
      {"[clients]\nlisten = '192.0.2.1:7400'", ":6: clients.listen: listening beyond loopback"},
      {"[clients]\nadvertise = '0.0.0.0:7400'", ":6: clients.advertise: "},
      {"[clients]\ntls_key = 'k'", ":6: clients.tls_key: "},
      {"[catchup]\nlisten = '0.0.0.0:7500'", ":6: catchup.listen: "},
      {"[metrics]\nlisten = '127.0.0.1:1'\nlisten_fd = 4", ":7: metrics.listen_fd: "},
      {"[timers]\nscale = 50", ":6: timers.scale: staleness"},
  };
  for (const auto& mistake : cases) {
    EXPECT_THAT([&] { load_text(required + mistake.first + "\n"); },
                ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
}

TEST_F(Settings, MissingThingsAreNamed) {
  EXPECT_THAT([&] { load(file); }, ThrowsMessage<Error>(HasSubstr("cannot read")));
  EXPECT_THAT([&] { load_text("node = 7"); },
              ThrowsMessage<Error>(HasSubstr("interface: this setting is required")));
  EXPECT_THAT([&] { load_text("node = 0" + required.substr(8)); }, ThrowsMessage<Error>(HasSubstr("data: ")));
}

}  // namespace
}  // namespace tidecast::config
