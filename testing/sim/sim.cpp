#include "sim/sim.hpp"

#include <sys/wait.h>

#include <climits>

#include "base/fd.hpp"
#include "sim/declarer.hpp"
#include "sim/pool.hpp"
#include "sim/rollout.hpp"
#include "sim/stalls.hpp"
#include "sim/trial.hpp"
#include "sim/two_sites.hpp"

namespace tidecast::sim {
namespace {

// All that a worker tells of a run, since the rest can be replayed.
struct Summary {
  std::uint64_t seed = 0;
  std::uint64_t has_failed = 0;
  Coverage coverage{};
  ReachedMarks marks;
};
static_assert(sizeof(Summary) <= PIPE_BUF, "workers' writes to one pipe must not interleave");

[[noreturn]] void work(const Sweep& seeds, std::uint64_t worker, int pipe) {
  for (std::uint64_t run = worker; run < seeds.runs; run += seeds.workers) {
    const Result result = simulate(seeds.first_seed + run, seeds.fixed);
    const Summary summary{result.seed, !result.failure.empty(), result.coverage, result.marks};
    if (write(pipe, &summary, sizeof summary) < 0) break;
  }
  _exit(0);
}

}  // namespace

Result simulate(std::uint64_t seed, const Fixed& fixed) {
  World world(seed);
  Scenario scenario = Scenario::draw(world.dice, fixed.replicas);
  if (fixed.history_length < scenario.history_length)
    scenario.shorten_history(world.dice, fixed.history_length);
  scenario.has_crashes = fixed.has_crashes;
  if (fixed.has_rollout) {
    scenario.latency_b.reset();  // A real envelope opens no frame of the next format.
    scenario.faults_end *= 2;
    scenario.fault_gap *= 2;
  }
  if (fixed.has_layouts) Declarer::adapt(world.dice, scenario);
  if (fixed.has_two_sites) TwoSites::adapt(world.dice, scenario);
  world.note("{}", scenario.describe());
  std::string failure;
  try {
    if (fixed.has_two_sites) {
      TwoSites sites(world, scenario);
      sites.run_faults();
      sites.settle();
    } else {
      Trial trial(world, scenario);
      std::optional<Pool> pool;
      if (fixed.has_forgets) pool.emplace(trial.cluster);
      std::optional<Declarer> declarer;
      if (fixed.has_layouts) declarer.emplace(trial.cluster);
      if (fixed.has_stalls) plan_stalls(trial.cluster);
      std::optional<Rollout> rollout;
      if (fixed.has_rollout) rollout.emplace(trial.cluster).play();
      trial.run_for(scenario.faults_end);
      trial.settle();
    }
  } catch (const Violation& violation) {
    failure = violation.what();
  } catch (const std::exception& error) {
    failure = fmt::format("a node would have crashed: {}", error.what());
  }
  return {seed, failure, world.coverage, std::move(world.diary), reached_marks()};
}

void sweep(const Sweep& seeds, const std::function<void(const Result&)>& report) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) fail_errno("cannot make a pipe");
  const Fd reader(ends[0]);
  Fd writer(ends[1]);
  std::vector<pid_t> workers;
  for (std::uint64_t worker = 0; worker < std::min<std::uint64_t>(seeds.workers, seeds.runs); worker++) {
    const pid_t pid = fork();
    if (pid < 0) fail_errno("cannot start a process");
    if (pid == 0) {
      close(reader.get());  // So that it ends with its parent.
      work(seeds, worker, writer.get());
    }
    workers.push_back(pid);
  }
  writer = Fd();

  std::uint64_t reported = 0;
  for (Summary summary; read(reader.get(), &summary, sizeof summary) == sizeof summary; reported++) {
    const bool is_run_again = summary.has_failed || seeds.keeps_diaries;
    const Result result = is_run_again ? simulate(summary.seed, seeds.fixed)
                                       : Result{summary.seed, "", summary.coverage, {}, summary.marks};
    if (summary.has_failed && result.failure.empty())
      fail("seed {} failed, but not when replayed", result.seed);
    report(result);
  }
  for (const pid_t pid : workers) waitpid(pid, nullptr, 0);
  if (reported < seeds.runs) fail("a worker crashed: only {} of {} runs ended", reported, seeds.runs);
}

}  // namespace tidecast::sim
