#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/address.hpp"
#include "link/test_cable.hpp"

namespace tidecast::link {
namespace {

using testing::ExitedWithCode;
using testing::HasSubstr;

class Opening : public OnEachType {
 protected:
  // Empty if it opens.
  static std::string refusal(const std::string& interface, std::size_t ring_frames = 1024) {
    try {
      plug(interface, ring_frames);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  }

  static bool carries_a_frame() {
    const auto near = plug("near"), far = plug("far");
    send_frame(*near, numbered_frame(1));
    return next_frame(*far) == numbered_frame(1);
  }

  // For a forked child, whose privileges are its own to give up.
  [[noreturn]] static void exit_with_refusal(std::initializer_list<int> capabilities) {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    __user_cap_data_struct sets[2]{};
    for (const int kept : capabilities)
      sets[kept / 32].effective = sets[kept / 32].permitted |= 1U << (kept % 32);
    require(::syscall(SYS_capset, &header, sets) == 0, "capabilities can be dropped");
    const std::string text = refusal("near");
    fmt::print(stderr, "{}", text);
    std::_Exit(text.empty() ? 0 : 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Links, Opening, testing::Values(Type::packet, Type::xdp),
                         testing::PrintToStringParamName());

using OpeningPacket = Opening;
INSTANTIATE_TEST_SUITE_P(Links, OpeningPacket, testing::Values(Type::packet),
                         testing::PrintToStringParamName());

using OpeningXdp = Opening;
INSTANTIATE_TEST_SUITE_P(Links, OpeningXdp, testing::Values(Type::xdp), testing::PrintToStringParamName());

TEST_P(Opening, NamesWhatIsWrongWithTheInterfaceOrRing) {
  lay_cable();
  ip("link add fifteen-letters up type veth");
  for (const char* name : {"nowhere", "", "fifteen-letters-and-more"})
    EXPECT_THAT(refusal(name), HasSubstr(fmt::format("no network interface named '{}'", name)));
  EXPECT_THAT(refusal("near", 0), HasSubstr("a receive ring holds 2 to"));
  ip("link set far down");
  EXPECT_THAT(refusal("far"), HasSubstr("`ip link set far up`"));
}

TEST_P(Opening, NamesAMissingPrivilege) {
  lay_cable();
  EXPECT_EXIT(exit_with_refusal({}), ExitedWithCode(1), "needs CAP_NET_RAW");
}

TEST_P(Opening, WorksAfterEachOfAHundredKills) {
  lay_cable();
  const auto far = open({Type::packet, "far"});
  for (std::size_t round = 0; round < 100; ++round) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      [round]() noexcept {
        const auto near = plug("near", 64);
        send_frame(*near, numbered_frame(round));
        send_frame(*near, next_frame(*near));
        ::raise(SIGKILL);
      }();
    }
    EXPECT_EQ(next_frame(*far), numbered_frame(round));
    send_frame(*far, numbered_frame(round + 1000));
    EXPECT_EQ(next_frame(*far), numbered_frame(round + 1000));
    int status = 0;
    ASSERT_EQ(::waitpid(child, &status, 0), child);
    ASSERT_TRUE(testing::KilledBySignal(SIGKILL)(status)) << round;
  }
}

TEST_P(Opening, LeavesArpAndTcpToTheKernel) {
  const Fd first(::open("/proc/thread-self/ns/net", O_RDONLY));
  enter_network_namespace();
  lay_cable();
  ip(fmt::format("link set far netns /proc/{}/fd/{}", ::getpid(), first.get()));
  ip("address add 192.0.2.1/24 dev near");
  const auto near = plug("near");
  const Fd listener = listen_on(Address::parse("192.0.2.1:7400"));
  set_timeout(listener.get(), 5s);

  ASSERT_EQ(::setns(first.get(), CLONE_NEWNET), 0);
  ip("link set far up");
  ip("address add 192.0.2.2/24 dev far");
  const auto far = plug("far");
  const Fd client = connect_to(Address::parse("192.0.2.1:7400"), 5s);
  const Fd server(::accept(listener.get(), nullptr, nullptr));
  const Buffer sent = numbered_frame(1, 30'000);
  Buffer received(sent.size());
  ASSERT_EQ(::send(client.get(), sent.data(), sent.size(), 0), sent.size());
  ASSERT_EQ(::recv(server.get(), received.data(), received.size(), MSG_WAITALL), sent.size());
  EXPECT_EQ(received, sent);
  EXPECT_TRUE(near->receive().empty());
  EXPECT_TRUE(far->receive().empty());
}

TEST_P(OpeningPacket, NeedsOnlyCapNetRaw) {
  lay_cable();
  EXPECT_EXIT(exit_with_refusal({CAP_NET_RAW}), ExitedWithCode(0), "");
}

TEST_P(OpeningPacket, WorksInAUserNamespace) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "the sanitizer's own thread rules out a new user namespace";
#endif
  const auto child = [] {
    enter_user_namespace();
    enter_network_namespace();
    lay_cable();
    std::_Exit(carries_a_frame() ? 0 : 1);
  };
  EXPECT_EXIT(child(), ExitedWithCode(0), "");
}

TEST_P(OpeningXdp, NeedsFourCapabilitiesOrThreeAndLockableMemory) {
  lay_cable();
  const auto unable_to_lock = [](std::initializer_list<int> capabilities) {
    const rlimit little{64 << 10, 64 << 10};
    ::setrlimit(RLIMIT_MEMLOCK, &little);
    exit_with_refusal(capabilities);
  };
  EXPECT_EXIT(unable_to_lock({CAP_NET_RAW, CAP_NET_ADMIN, CAP_BPF}), ExitedWithCode(1), "raise `ulimit -l`");
  EXPECT_EXIT(unable_to_lock({CAP_NET_RAW, CAP_NET_ADMIN, CAP_BPF, CAP_IPC_LOCK}), ExitedWithCode(0), "");
}

TEST_P(OpeningXdp, LeavesAnInterfaceToItsOwner) {
  lay_cable();
  const auto near = plug("near"), far = plug("far");
  EXPECT_THAT(refusal("far"), HasSubstr("far already has an XDP program"));
  send_frame(*near, numbered_frame(1));
  EXPECT_EQ(next_frame(*far), numbered_frame(1));
}

TEST_P(OpeningXdp, SaysWhatToDoAboutSeveralQueues) {
  ip("link add near up numrxqueues 4 numtxqueues 4 type veth peer name far");
  EXPECT_THAT(refusal("near"), HasSubstr("near has 4 receive queues"));
}

}  // namespace
}  // namespace tidecast::link
