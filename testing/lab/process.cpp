#include "lab/process.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace tidecast::lab {
namespace {

// For a new child. It exits now if `parent` has already gone.
void die_with(int parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
}

// Runs in a child that shares its parent's memory, so it makes system calls and nothing else.
[[noreturn]] void become(const Launch& launch, char* const* arguments, int parent) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  die_with(parent);
  if (launch.input >= 0) dup2(launch.input, STDIN_FILENO);
  if (launch.output >= 0) {
    dup2(launch.output, STDOUT_FILENO);
    dup2(launch.output, STDERR_FILENO);
  }
  for (const int fd : launch.inherited) fcntl(fd, F_SETFD, 0);
  if (launch.network < 0 || setns(launch.network, CLONE_NEWNET) == 0) execvp(arguments[0], arguments);
  constexpr std::string_view kFailure = "cannot run the program: is it installed?\n";
  std::ignore = write(STDERR_FILENO, kFailure.data(), kFailure.size());
  _exit(127);
}

Fd memory_file(std::string_view contents) {
  Fd file(memfd_create("lab", MFD_CLOEXEC));
  if (pwrite(file.get(), contents.data(), contents.size(), 0) != std::ssize(contents)) {
    fail_errno("cannot make a file in memory");
  }
  return file;
}

}  // namespace

int fork_child() {
  const int parent = getpid();
  const int child = fork();
  if (child < 0) fail_errno("cannot start a process");
  if (child == 0) die_with(parent);
  return child;
}

int spawn(const Launch& launch) {
  std::vector<char*> arguments(launch.arguments.size() + 1);
  for (std::size_t i = 0; i < launch.arguments.size(); ++i) {
    arguments[i] = const_cast<char*>(launch.arguments[i].c_str());
  }
  const int parent = getpid();
  // fork() would write-protect the memory of the running switch, and stall every worker. posix_spawn()
  // can neither enter a namespace nor tie the child's incarnation to ours.
  // NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  const int child = vfork();
  if (child == 0) become(launch, arguments.data(), parent);
  // NOLINTEND(bugprone-unsafe-functions,clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  if (child < 0) fail_errno("cannot start {}", launch.arguments.front());
  return child;
}

void run(std::vector<std::string> arguments, std::string_view input, int network) {
  const Fd from = memory_file(input);
  const Fd to = memory_file({});
  const Launch launch{std::move(arguments), from.get(), to.get(), network};
  int status = 0;
  waitpid(spawn(launch), &status, 0);
  if (status == 0) return;
  std::string output(2000, '\0');
  output.resize(std::max<ssize_t>(0, pread(to.get(), output.data(), output.size(), 0)));
  output.erase(output.find_last_not_of('\n') + 1);
  fail("{} failed: {}", fmt::join(launch.arguments, " "), output);
}

bool set_session_nice(int nice) { return bool(std::ofstream("/proc/self/autogroup") << nice << std::flush); }

void act_as_hardware() { setpriority(PRIO_PROCESS, gettid(), PRIO_MIN); }

void continue_in_session(int nice) {
  if (const int child = fork_child()) {
    int status = 0;
    waitpid(child, &status, 0);
    _exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
  }
  setsid();
  set_session_nice(nice);
}

std::string server_program() {
  static const std::string program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidecast");
  return program;
}

}  // namespace tidecast::lab
