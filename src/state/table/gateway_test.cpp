// A reader in a program that is pinned, real-time and locked in memory. Each test forks that program.
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/threads.hpp"
#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

constexpr std::uint64_t kCapacity = 256 << 20;
constexpr int kNotAllowed = 77;

void fill(Table& table, std::string_view value) {
  ASSERT_TRUE(table.put(user("key"), to_bytes(value), {1}));
  table.publish({1});
  serve(table);
}

// A process that takes one step each time that it is told to.
class Child {
 public:
  using Pause = std::function<void()>;

  explicit Child(const std::function<void(const Pause&)>& work) : id_(::fork()) {
    if (id_ > 0) return;
    ::alarm(100);
    work([] { std::raise(SIGSTOP); });
    ::_exit(testing::Test::HasFailure() ? 1 : 0);
  }
  ~Child() {
    if (id_ > 0 && ::kill(id_, SIGKILL) == 0) ::waitpid(id_, nullptr, 0);
  }

  // Its exit status, or none if it has paused.
  std::optional<int> wait() {
    int status = 0;
    ::waitpid(id_, &status, WUNTRACED);
    if (WIFSTOPPED(status)) return std::nullopt;
    id_ = 0;
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }
  void go_on() const { ::kill(id_, SIGCONT); }

 private:
  pid_t id_;
};

std::string contents(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator(file), {}};
}

std::uint64_t kibibytes(std::string_view name) {
  const std::string status = contents("/proc/self/status");
  return std::stoull(status.substr(status.find(name) + name.size() + 1));
}

long times_asleep() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

class GatewayTest : public TableFileTest {
 protected:
  void SetUp() override {
    if (kThreadSanitizer) GTEST_SKIP() << "it allows no thread in a forked child";
  }

  // It ends the earlier one first.
  void start_node(std::optional<Child>& node, std::string_view value, bool is_paused = false) const {
    node.emplace([&](const Child::Pause& pause) {
      Table table(file, kCapacity);
      fill(table, value);
      pause();
      while (true) ::pause();
    });
    node->wait();
    if (!is_paused) node->go_on();
  }
};

TEST_F(GatewayTest, TheLibrarysThreadIsNeitherRealTimeNorOnTheReadersCore) {
  const std::vector<int> cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it needs two cores";
  std::optional<Child> node;
  start_node(node, "value");
  Child gateway([&](const Child::Pause&) {
    place_thread("gateway", std::span(cores).first(1));
    const sched_param priority{1};
    if (::sched_setscheduler(0, SCHED_FIFO, &priority) != 0) ::_exit(kNotAllowed);
    const Reader reader = Reader::open(file);
    std::size_t others = 0;
    for (const std::filesystem::path& task : std::filesystem::directory_iterator("/proc/self/task")) {
      const pid_t thread = std::stoi(task.filename());
      if (thread == ::gettid()) continue;
      ++others;
      cpu_set_t set{};
      ::sched_getaffinity(thread, sizeof set, &set);
      EXPECT_EQ(::sched_getscheduler(thread), SCHED_OTHER);
      EXPECT_FALSE(CPU_ISSET(cores.front(), &set));
      EXPECT_EQ(CPU_COUNT(&set), cores.size() - 1);
    }
    EXPECT_EQ(others, 1);
    EXPECT_EQ(allowed_cores(), std::vector{cores.front()});
  });
  const std::optional<int> status = gateway.wait();
  if (status == kNotAllowed) GTEST_SKIP() << "it needs a real-time policy";
  EXPECT_EQ(status, 0);
}

TEST_F(GatewayTest, NoReadSleepsForANodeThatDoesNotAnswer) {
  std::optional<Child> node;
  start_node(node, "old", true);
  Child gateway([&](const Child::Pause& pause) {
    Reader reader = Reader::open(file);
    reader.set_patience({});
    EXPECT_FALSE(reader.read({"key"}));
    // A page fault may still sleep.
    const long before = times_asleep();
    for (const Instant end = Clock::now() + 500ms; Clock::now() < end;) EXPECT_FALSE(reader.read({"key"}));
    EXPECT_LT(times_asleep() - before, 10);
    pause();
    reader.set_patience(60s);
    EXPECT_THAT(reader.read({"key"}).values, testing::ElementsAre("old"));
  });
  ASSERT_FALSE(gateway.wait());
  node->go_on();
  gateway.go_on();
  EXPECT_EQ(gateway.wait(), 0);
}

TEST_F(GatewayTest, ALockedProgramNeitherFaultsInTheTableNorCountsIt) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "it locks no memory";
#endif
  std::optional<Child> node;
  start_node(node, "old");
  constexpr std::uint64_t kMost = kCapacity / 1024 / 4;
  Child gateway([&](const Child::Pause& pause) {
    if (::geteuid() != 0 || ::mlockall(MCL_FUTURE) != 0) ::_exit(kNotAllowed);
    const std::uint64_t shared = kibibytes("RssShmem"), tables = kibibytes("VmPTE");
    Reader reader = Reader::open(file);
    reader.set_patience(60s);
    for (const std::string_view value : {"old", "new"}) {
      while (!testing::Value(reader.read({"key"}).values, testing::ElementsAre(value))) continue;
      EXPECT_LT(kibibytes("RssShmem"), shared + kMost);
      EXPECT_LT(kibibytes("VmPTE"), tables + kMost / 256);
      if (value == "old") pause();
    }
    // The allocator's arena for the thread counts too, though it is never touched.
    EXPECT_LT(kibibytes("VmLck"), 4 * kMost);
  });
  const std::optional<int> status = gateway.wait();
  if (status == kNotAllowed) GTEST_SKIP() << "it needs to lock memory";
  ASSERT_FALSE(status);
  start_node(node, "new");
  gateway.go_on();
  EXPECT_EQ(gateway.wait(), 0);
}

}  // namespace
}  // namespace tidecast::table
