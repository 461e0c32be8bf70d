#include "lab/node_process.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

#include "base/error.hpp"
#include "lab/clocks.hpp"
#include "lab/process.hpp"

namespace tidecast::lab {
namespace {

NodeState describe(std::size_t index, const Options& options, const Placement& placement,
                   const ReservedPort& clients, const ReservedPort& metrics) {
  const NodeId node = options.nodes[index];
  const std::string name = fmt::format("node-{}", node);
  const bool keeps_real_disk = options.memory_disks && node < kVoters && !options.has_memory_disk(node);
  return {.node = node,
          .host = options.client_host,
          .port = clients.number(),
          .metrics_port = metrics.number(),
          .core = placement.nodes[index].core,
          .data = (keeps_real_disk ? options.dir : options.data) / name / "data",
          .table = options.tables / name / "table",
          .log = options.dir / name / "log",
          .config = options.dir / name / "config.toml",
          .stand_in = options.is_stand_in(node)};
}

void empty_folder(const std::filesystem::path& folder) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) remove_all(entry.path());
}

}  // namespace

ReservedPort::ReservedPort(const std::string& host, std::uint16_t port)
    : address_(Address::parse(fmt::format("{}:{}", host, port))), holder_(bind_to(address_)) {
  address_ = local_address(holder_.get());
}

NodeProcess::NodeProcess(std::size_t index, const Options& options, const Placement& placement,
                         const std::deque<Network>& networks, int lock, int sock_diag)
    : network_(networks.front().namespace_of(options.nodes[index])),
      lock_(lock),
      sock_diag_(sock_diag),
      client_port_(options.client_host,
                   options.first_port ? *options.first_port + options.nodes[index] - options.nodes[0] : 0),
      metrics_port_("127.0.0.1", 0),
      state_(describe(index, options, placement, client_port_, metrics_port_)),
      config_(state_, placement.nodes[index], options, placement, networks),
      program_(server_program() + (state_.stand_in ? "-stand-in" : "")) {
  for (const auto& path : {state_.data, state_.table, state_.log}) create_directories(path.parent_path());
  // The table's own mode decides who reads it.
  chmod(state_.table.parent_path().c_str(), S_IRWXU | S_IXGRP | S_IXOTH);
  // A disk of its own may be mounted there already.
  const bool is_new = !exists(state_.data) || !(exists(state_.config) || exists(state_.data / "promise"));
  if (state_.node < kVoters && !options.join && is_new) {
    if (state_.node == 0 && !options.seed.empty()) {
      run({server_program(), "restore", options.seed, "--warm", "--data", state_.data});
    } else {
      run({server_program(), "init", "--data", state_.data});
    }
  }
  create_directory(state_.data);
  prepare_clock(state_, options.clocks);
}

void NodeProcess::start() {
  if (state_.up) return;
  const Fd clients = client_port_.bind();
  const Fd metrics = metrics_port_.bind();
  config_.write(state_.config, clients.get(), metrics.get(), sock_diag_);
  const Fd log(open(state_.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!log) fail_errno("cannot open {}", state_.log.string());
  std::vector<std::string> arguments = clock_wrapper(state_);
  arguments.insert(arguments.end(), {program_, "serve", "--config", state_.config});
  state_.pid = spawn({.arguments = std::move(arguments),
                      .output = log.get(),
                      .network = network_,
                      .inherited = {clients.get(), metrics.get(), lock_, sock_diag_}});
  state_.up = true;
  state_.ended.reset();
}

void NodeProcess::signal(int number) const {
  if (!state_.pid) return;
  // A kill stands for the loss of a machine, which leaves no sentry to tell of it.
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", *state_.pid), gone), end;
       number == SIGKILL && thread != end; thread.increment(gone)) {
    std::ifstream children(thread->path() / "children");
    for (pid_t sentry = 0; children >> sentry;) kill(sentry, SIGKILL);
  }
  kill(*state_.pid, number);
}

bool NodeProcess::notice_change(bool wait) {
  int status = 0;
  if (!state_.pid || waitpid(*state_.pid, &status, WUNTRACED | WCONTINUED | (wait ? 0 : WNOHANG)) <= 0) {
    return false;
  }
  state_.paused = WIFSTOPPED(status);
  if (WIFEXITED(status) || WIFSIGNALED(status)) {
    state_.up = false;
    state_.pid.reset();
    state_.ended = WIFEXITED(status) ? fmt::format("exit {}", WEXITSTATUS(status))
                                     : fmt::format("signal {}", WTERMSIG(status));
  }
  return true;
}

void NodeProcess::lose_memory() const {
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(state_.table.parent_path())) {
    // A real replica has those on its disk.
    if (file.extension() != ".cluster" && file.extension() != ".witness") remove_all(file);
  }
}

void NodeProcess::wipe() const {
  empty_folder(state_.data);
  empty_folder(state_.table.parent_path());
}

}  // namespace tidecast::lab
