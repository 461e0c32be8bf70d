#include "node/sentry.hpp"

#include <fcntl.h>
#include <net/if.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <thread>

#include "base/start_thread.hpp"
#include "link/death_notice.hpp"

namespace tidecast::node {
namespace {

constexpr Duration kTick = 100ms;

constexpr std::size_t kLongestMessage = 64 * 1024;
constexpr Duration kBetweenReplacements = 1s;
constexpr int kLifelineFd = STDERR_FILENO + 1;

// The first message on the line. The voter's settings file may have changed since its start.
struct Orders {
  pid_t voter = 0;
  NodeId node = 0;
  std::optional<int> core;
  Duration freeze_limit{}, transfer_idle{};
  std::optional<link::Group> multicast;
  std::array<std::array<char, IFNAMSIZ>, frame::kSides> interfaces{};

  std::vector<link::Options> sides() const {
    std::vector<link::Options> found;
    for (const auto& name : interfaces) {
      if (name[0] != 0) found.push_back({.interface = name.data(), .multicast = multicast});
    }
    return found;
  }
};
static_assert(std::is_trivially_copyable_v<Orders>);

// Whom to ask. A voter may freeze as it writes one copy, so it names the other meanwhile.
struct Board {
  struct Notice {
    ClusterId cluster;
    VoterAddresses voters;
  };
  std::array<Notice, 2> notices;
  std::atomic<unsigned> posted;
};

// Only a voter that uses no CPU at all is frozen. If any thread ran, it could be the very voter that lets the
// others serve.
class Watch {
 public:
  Watch(const Orders& orders, const Board& board) : orders_(orders), board_(board) {
    if (clock_getcpuclockid(orders.voter, &clock_) != 0) fail("the voter has ended");
  }

  // Counts in ticks, so that a pause of the whole machine adds nothing.
  void run(link::DeathNotice& notice) {
    for (Duration frozen{}; listen(); std::this_thread::sleep_for(kTick)) {
      if (const Witnesses::Voter& own = witnesses_.own; own.cluster)
        notice.seal(witnesses_.keys,
                    {orders_.node, own.incarnation, {own.cluster, frame::Stage::member, own.tenure}});
      if (orders_.freeze_limit == Duration{}) continue;
      frozen = has_run() ? Duration{} : frozen + kTick;
      // Asking takes time. The others may serve just because a freeze that this voter shared has ended.
      if (frozen < orders_.freeze_limit || !can_be_spared() || has_run()) continue;
      sd_pid_notify(orders_.voter, 0, "WATCHDOG=trigger");
      std::fputs("no thread of this voter runs: asking systemd to restart it\n", stderr);
      frozen = {};
    }
  }

 private:
  // A voter that has heard from no other has not joined, so it has no seat to lose.
  bool can_be_spared() const {
    const Board::Notice notice = board_.notices[board_.posted % 2];
    const Witnesses witnesses{{notice.cluster}, notice.voters, witnesses_.keys};
    return notice.voters == VoterAddresses{} || witnesses.is_any_serving(orders_.transfer_idle);
  }

  // False once the voter has hung up.
  bool listen() {
    ssize_t size = 0;
    while ((size = recv(STDIN_FILENO, message_.data(), message_.size(), MSG_DONTWAIT)) > 0) {
      Bytes rest = Bytes(message_).first(size);
      witnesses_ = {take<Witnesses::Voter>(rest).value_or(Witnesses::Voter{})};
      while (const auto key = take<frame::Secret>(rest)) witnesses_.keys.keys.push_back(*key);
    }
    return size != 0;
  }

  bool has_run() {
    timespec time{};
    clock_gettime(clock_, &time);
    const Duration before = std::exchange(used_, std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
    return used_ != before;
  }

  const Orders orders_;
  const Board& board_;
  clockid_t clock_{};
  Duration used_{};
  Buffer message_ = Buffer(kLongestMessage);
  Witnesses witnesses_{};
};

// The kernel continues this process every tick, so a signal that stops it with its voter has no lasting
// effect.
void refuse_to_stay_stopped() {
  std::signal(SIGCONT, [](int) {});  // A timer whose signal is ignored does not go on.
  sigevent event{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
  const itimerspec ticks{to_timespec(kTick), to_timespec(kTick)};
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 || timer_settime(timer, 0, &ticks, nullptr) != 0)
    fail_errno("cannot start the sentry's timer");
}

}  // namespace

void Sentry::run() noexcept try {
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // One that was stopped must end too.
  prctl(PR_SET_NAME, "sentry");
  Orders orders;
  if (recv(STDIN_FILENO, &orders, sizeof orders, 0) != sizeof orders) {
    std::fputs("tidecast: only a voter can start a sentry\n", stderr);
    _exit(1);
  }
  const Lifeline lifeline{Fd(kLifelineFd)};
  Watch watch(orders, lifeline.spare<Board>());
  link::DeathNotice notice(orders.sides());
  mlockall(MCL_CURRENT);  // A child inherits no lock.
  // This thread sleeps for as long as the voter lives, and then has the voter's core to itself.
  const std::vector<int> cores = orders.core ? std::vector{*orders.core} : std::vector<int>{};
  std::jthread mourner = start_thread("sentry", cores, [&](const std::stop_token&) {
    lifeline.await_end();
    notice.send();
    _exit(0);
  });
  mourner.detach();
  if (orders.freeze_limit > Duration{}) {
    // Only the other thread takes that signal, which would interrupt this one's questions.
    sigset_t continues;
    sigemptyset(&continues);
    sigaddset(&continues, SIGCONT);
    pthread_sigmask(SIG_BLOCK, &continues, nullptr);
    refuse_to_stay_stopped();
  }
  watch.run(notice);
  while (true) pause();
} catch (const Error&) {
  _exit(1);  // The voter meets the same fault, or says that its sentry has ended.
}

Sentry::Sentry(const config::Config& config, Duration freeze_limit)
    : config_(config), freeze_limit_(freeze_limit) {
  const Fd far_end = open_line();
  child_ = fork();
  if (child_ < 0) fail_errno("cannot start the voter's sentry");
  if (child_ > 0) {
    lifeline_.hold();
    send_orders();
    return;
  }
  dup2(lifeline_.file(), kLifelineFd);
  dup2(far_end.get(), STDIN_FILENO);
  close_range(kLifelineFd + 1, ~0U, 0);  // It must hold none of the voter's ports.
  run();
}

Fd Sentry::open_line() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail_errno("cannot start the voter's sentry");
  line_ = Fd(ends[0]);
  const Fd far_end(ends[1]);
  return Fd(fcntl(far_end.get(), F_DUPFD_CLOEXEC, kLifelineFd + 1));  // Out of the lifeline's way.
}

void Sentry::send_orders() {
  Orders orders{getpid(),         config_.node, config_.core, freeze_limit_, config_.timers.transfer_idle,
                config_.multicast};
  std::size_t count = 0;
  for (const link::Options& side : sides_of(config_))
    side.interface.copy(orders.interfaces.at(count++).data(), IFNAMSIZ - 1);
  send(line_.get(), &orders, sizeof orders, MSG_NOSIGNAL);
}

// It runs the program anew: a fork would now copy the locks of other threads, and the voter's whole memory.
void Sentry::replace() try {
  if (const pid_t last = std::exchange(child_, 0)) {
    spdlog::warn("this voter's sentry has ended: starting another");
    kill(last, SIGKILL);  // Two would send their notices under one nonce.
    waitpid(last, nullptr, 0);
  }
  const Fd far_end = open_line();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, lifeline_.file(), kLifelineFd);
  posix_spawn_file_actions_adddup2(&actions, far_end.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, kLifelineFd + 1);
  std::string program = "tidecast", command = kCommand;
  const std::array<char*, 3> words{program.data(), command.data(), nullptr};
  const int error = posix_spawn(&child_, "/proc/self/exe", &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) fail("cannot start the voter's sentry: {}", std::generic_category().message(error));
  send_orders();
} catch (const Error& error) {
  spdlog::error("{}. Until it can, nothing acts for this voter if it freezes or dies", error.what());
}

void Sentry::post(ClusterId cluster, const VoterAddresses& voters) const {
  auto& board = lifeline_.spare<Board>();
  board.notices[(board.posted + 1) % 2] = {cluster, voters};
  board.posted++;
}

void Sentry::tell(const Witnesses& witnesses) {
  Buffer message;
  append(message, bytes_of(witnesses.own));
  for (const frame::Secret& key : witnesses.keys.keys) append(message, bytes_of(key));
  if (send(line_.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0 || errno == EAGAIN)
    return;
  if (const Instant now = Clock::now(); now >= next_replacement_) {
    next_replacement_ = now + kBetweenReplacements;
    replace();
  }
}

}  // namespace tidecast::node
