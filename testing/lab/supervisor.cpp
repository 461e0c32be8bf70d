#include "lab/supervisor.hpp"

#include <fcntl.h>
#include <linux/netlink.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <set>

#include "base/io.hpp"
#include "base/threads.hpp"
#include "lab/control.hpp"
#include "lab/far_link.hpp"
#include "lab/memory.hpp"
#include "lab/memory_disks.hpp"
#include "lab/namespaces.hpp"
#include "lab/node_process.hpp"
#include "lab/process.hpp"
#include "lab/switch.hpp"

namespace tidecast::lab {
namespace {

namespace fs = std::filesystem;

Fd watch_process(int pid) {
  Fd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (!process) fail_errno("cannot watch process {}", pid);
  return process;
}

// Call it before starting threads, which inherit the mask.
Fd take_over_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int each : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, each);
  std::signal(SIGCHLD, SIG_DFL);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return Fd(signalfd(-1, &signals, SFD_CLOEXEC));
}

class Supervisor {
 public:
  Supervisor(Options options, int lock, Fd owner, std::span<const Fd> sock_diags);
  ~Supervisor();

  // Returns when the lab should end.
  void serve();

 private:
  Json handle(const Json& request);
  void act_on_nodes(const std::string& verb, const Json& request);
  // Those that a request names: one, or all.
  std::vector<std::size_t> sides(const Json& request) const;
  void inject(const fault::Change& change, std::span<const std::size_t> sides);
  State state();
  // Returns how long it is until the next one is due.
  Duration wake_paused_nodes();

  Options options_;
  Fd owner_;
  Fd signals_ = take_over_signals();
  ClaimedPlacement placement_;
  std::vector<std::string> relaxed_ = relaxed_timers(options_, placement_);
  std::deque<Network> networks_;
  std::deque<Switch> switches_;  // One for each network, or none.
  std::unique_ptr<FarLink> far_link_;
  Fd tables_;
  std::vector<NodeProcess> nodes_;
  std::map<NodeProcess*, Instant> wake_times_;
  ControlServer control_;
  int nice_ = 0;
  bool is_ending_ = false;
};

Supervisor::Supervisor(Options options, int lock, Fd owner, std::span<const Fd> sock_diags)
    : options_(std::move(options)),
      owner_(std::move(owner)),
      placement_(options_.nodes, options_.cores, !options_.has_memory_disk(0)),
      control_(options_.dir) {
  place_thread("tidecast-lab", placement_.cores);
  networks_.emplace_back(options_.nodes, options_.network);
  if (options_.network.networks > 1) {
    networks_.emplace_back(networks_.front(), options_.network);
    // The two switches share their cores.
    for (Placement::Worker& worker : placement_.workers)
      worker.seat.idle = std::max(worker.seat.idle, Idle::yield);
  }
  if (options_.network.fabric == Fabric::parallel_switch) {
    for (const Network& network : networks_)
      switches_.emplace_back(network, options_.network.trunks, placement_);
  }
  if (!options_.far.partner.empty()) {
    far_link_ = std::make_unique<FarLink>(networks_.front(), options_.far, placement_.background_cores);
    options_.settings.insert(options_.settings.begin(), FarLink::setting());
  }

  options_.settings.insert(options_.settings.begin(), relaxed_.begin(), relaxed_.end());
  if (options_.data.empty()) options_.data = options_.dir;
  if (options_.tables.empty()) {
    tables_ = make_huge_tmpfs();
    options_.tables = tables_link(options_.dir);
    create_symlink(path_of(tables_), options_.tables);
  }
  if (options_.key_file.empty()) {
    options_.key_file = options_.dir / "cluster.key";
    if (!exists(options_.key_file)) run({server_program(), "keygen", options_.key_file});
  }
  for (std::size_t index = 0; index < options_.nodes.size(); ++index) {
    nodes_.emplace_back(index, options_, placement_, networks_, lock, sock_diags[index].get());
  }
  for (NodeProcess& node : nodes_) node.start();
  // The kernel shares one process's weight among a whole session, so any stray program would otherwise keep a
  // poller off its core for 100 ms. Only root may, and the lab runs without it.
  if (placement_.idle != Idle::sleep && set_session_nice(options_.cores.nice)) nice_ = options_.cores.nice;
  // Nodes inherit this. Now they may fill their tables on every core, but a restart must disturb nobody.
  place_thread("tidecast-lab", placement_.background_cores);
}

Supervisor::~Supervisor() {
  if (nice_ != 0) set_session_nice(0);  // It may be the caller's.
  for (const NodeProcess& node : nodes_) node.signal(SIGKILL);
  switches_.clear();
  for (NodeProcess& node : nodes_) {
    while (node.notice_change(true)) continue;
    std::error_code ignored;
    remove_all(node.state().table.parent_path(), ignored);
  }
}

void Supervisor::serve() {
  while (!is_ending_) {
    const Duration most = wake_paused_nodes();
    const timespec limit = to_timespec(most);
    std::array<pollfd, 3> fds{{{signals_.get(), POLLIN}, {control_.fd(), POLLIN}, {owner_.get(), POLLIN}}};
    ppoll(fds.data(), fds.size(), &limit, nullptr);
    const auto& [signalled, asked, orphaned] = fds;

    signalfd_siginfo signal{.ssi_signo = SIGCHLD};
    if (signalled.revents) std::ignore = read(signals_.get(), &signal, sizeof signal);
    is_ending_ = signal.ssi_signo != SIGCHLD || orphaned.revents;
    for (NodeProcess& node : nodes_) node.notice_change(false);
    if (asked.revents) control_.serve_one([&](const Json& request) { return handle(request); });
  }
}

Duration Supervisor::wake_paused_nodes() {
  const Instant now = Clock::now();
  Duration next = 1h;
  std::erase_if(wake_times_, [&](const auto& entry) {
    const auto& [node, time] = entry;
    if (time <= now) node->signal(SIGCONT);
    if (time > now) next = std::min(next, time - now);
    return time <= now;
  });
  return next;
}

Json Supervisor::handle(const Json& request) {
  const std::string verb = request.at("do");
  if (verb == "state") return encode(state());
  if (verb == "far") {
    if (!far_link_) fail("this lab is not one of two sites: start those with `tidecast lab sites`");
    far_link_->change(request);
  } else if (verb == "inject") {
    inject(decode_change(request.at("change")), sides(request));
  } else if (verb == "power_off") {
    for (const std::size_t side : sides(request)) networks_[side].power_off();
  } else if (verb == "own") {
    owner_ = request.contains("pid") ? watch_process(request["pid"]) : Fd();
  } else if (verb == "down") {
    is_ending_ = true;
  } else {
    act_on_nodes(verb, request);
  }
  return {};
}

void Supervisor::act_on_nodes(const std::string& verb, const Json& request) {
  const fault::NodeSet named = decode_nodes(request.at("nodes"));
  std::set<std::optional<int>> busy_cores{std::nullopt};
  for (const NodeProcess& node : nodes_) {
    if (node.state().up) busy_cores.insert(node.state().core);
  }
  for (NodeProcess& node : nodes_) {
    if (!named[node.state().node]) continue;
    if (verb == "signal") {
      node.signal(request.at("signal"));
      wake_times_.erase(&node);
      if (request.contains("wake_after")) wake_times_[&node] = Clock::now() + Duration(request["wake_after"]);
    } else if (verb == "start") {
      for (const Json& setting : request.at("settings")) node.config().change(setting.get<std::string>());
      if (const std::string program = request.at("program"); !program.empty()) node.install(program);
      // As on a machine of its own, it may fill its table on its own core too, where that disturbs nobody.
      std::vector<int> cores = placement_.background_cores;
      if (!busy_cores.contains(node.state().core)) cores.push_back(*node.state().core);
      place_thread("tidecast-lab", cores);
      node.start();
      place_thread("tidecast-lab", placement_.background_cores);
    } else if (verb == "wipe" && !node.state().up) {
      node.wipe();
    } else if (verb == "unplug" && !node.state().up) {
      node.lose_memory();
      if (options_.power_cuts && node.state().node < kVoters) cut_disk_power(options_, node.state().node);
    } else {
      fail("cannot {} node {} now", verb, node.state().node);
    }
  }
}

std::vector<std::size_t> Supervisor::sides(const Json& request) const {
  const int named = request.at("network");
  if (named >= std::ssize(networks_)) fail("this lab has one network: bring it up with --networks 2");
  std::vector<std::size_t> sides;
  for (int side = 0; side < std::ssize(networks_); side++) {
    if (named < 0 || named == side) sides.push_back(side);
  }
  return sides;
}

void Supervisor::inject(const fault::Change& change, std::span<const std::size_t> sides) {
  const bool heals = std::holds_alternative<fault::Heal>(change);
  if (switches_.empty() && !heals)
    fail("a Linux bridge has no fault layer: bring the lab up with --fabric switch");
  std::vector<Switch*> struck;
  for (const std::size_t side : sides) {
    if (heals) networks_[side].heal();
    if (const auto* partition = std::get_if<fault::Partition>(&change)) networks_[side].cut(*partition);
    if (!switches_.empty()) struck.push_back(&switches_[side]);
  }
  Switch::inject(struck, change);
}

State Supervisor::state() {
  State state{.supervisor = getpid(),
              .link = std::string(name(options_.network.link)),
              .fabric = switches_.empty() ? "bridge" : "switch",
              .idle = std::string(name(placement_.idle)),
              .mtu = networks_.front().mtu(),
              .memory = *options_.memory,
              .memory_disks = options_.memory_disks,
              .trunks = options_.network.trunks,
              .key_file = options_.key_file,
              .relaxed = relaxed_,
              .nice = nice_,
              .cores = placement_.cores,
              .spare_cores = placement_.spare_cores,
              .background_cores = placement_.background_cores,
              .rounds = switches_.empty() ? fs::path() : switches_.front().rounds().path(),
              .frames = switches_.empty() ? SwitchCounts() : switches_.front().counts()};
  for (const NodeProcess& node : nodes_) state.nodes.push_back(node.state());
  return state;
}

// Leaves the terminal and every descriptor of the caller but `kept`, so that nothing waits on the lab by
// accident.
void detach(int kept, const fs::path& log, bool shares_session) {
  shares_session ? setpgid(0, 0) : setsid();
  close_range(STDERR_FILENO + 1, kept - 1, 0);
  close_range(kept + 1, ~0U, 0);
  const Fd input(open("/dev/null", O_RDONLY));
  const Fd output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR));
  if (!input || !output) fail_errno("cannot open {}", log.string());
  dup2(input.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
}

// Closes `report` once the nodes are started, or writes the reason why they are not.
int supervise(Options options, int owner, Fd report) {
  Fd lock;
  int status = 0;
  try {
    detach(report.get(), options.dir / "supervisor.log", options.shares_session);
    lock = lock_folder(options.dir, false);
    if (!lock) fail("a lab is already running in {}: end it with `tidecast lab down`", options.dir.string());
    remove_leftovers(options.dir);
    options.memory = choose_memory(options);
    // Nodes learn from these who their clients are. Inside a user namespace, root would read as nobody.
    std::vector<Fd> sock_diags(options.nodes.size());
    for (Fd& each : sock_diags) each = Fd(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
    gain_privileges(options.network);
    if (options.memory_disks) options.data = mount_memory_disks(options);
    Supervisor supervisor(options, lock.get(), watch_process(owner), sock_diags);
    report = Fd();
    supervisor.serve();
  } catch (const std::exception& error) {
    dprintf(report ? report.get() : STDERR_FILENO, "%s", error.what());
    status = 1;
  }
  if (lock) remove_leftovers(options.dir);
  return status;
}

}  // namespace

void launch(Options options) {
  for (const std::size_t first : {options.first_port.value_or(1), options.first_catchup_port}) {
    if (first == 0 || first + options.nodes.back() - options.nodes.front() > UINT16_MAX) {
      fail("the nodes' ports cannot count up from {}", first);
    }
  }
  if (options.memory_disks && geteuid() != 0) fail("--memory-disks needs root, for loop devices");
  umask(S_IRWXG | S_IRWXO);
  for (fs::path* path :
       {&options.dir, &options.key_file, &options.data, &options.tables, &options.far.partner}) {
    if (!path->empty()) *path = absolute(*path).lexically_normal();
  }
  create_directories(options.dir);

  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) fail_errno("cannot make a pipe");
  const Fd reports(ends[0]);
  Fd report(ends[1]);
  const int owner = getpid();
  const int child = fork();
  if (child < 0) fail_errno("cannot start the lab's supervisor");
  if (child == 0) _exit(supervise(options, owner, std::move(report)));
  report = Fd();
  if (const std::string failure = read_to_end(reports.get()); !failure.empty()) fail("{}", failure);
}

}  // namespace tidecast::lab
