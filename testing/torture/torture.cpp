#include "torture/torture.hpp"

#include "torture/checker.hpp"
#include "torture/history_file.hpp"
#include "torture/recorder.hpp"
#include "torture/scenarios.hpp"

namespace tidecast::torture {
namespace {

bool print_verdict(const Checker& checker) {
  if (!checker.violation() && !checker.has_ended())
    fail("the history stops before its end; no promise broke so far");
  fmt::print("{}", checker.report());
  return !checker.violation();
}

void print_start(const Run& run) {
  fmt::print("Seed {}, {} nodes, {} s. Keys begin with {}\n", run.options.seed, run.options.servers.size(),
             run.options.seconds, run.name);
  std::fflush(stdout);
}

OperationSink checking(Run& run, Checker& checker) {
  return [&](Operation operation) {
    if (operation.kind == Kind::begin) print_start(run);
    if (run.options.prints_faults && (operation.kind == Kind::fault || operation.kind == Kind::remark))
      fmt::print(stderr, "{}\n", describe(operation));
    checker.add(std::move(operation));
    if (checker.violation()) run.failed = true;
  };
}

}  // namespace

bool torture_lab(const std::filesystem::path& dir, Options options,
                 const std::vector<std::string>& scenarios) {
  const LabCommand lab(dir);
  for (const LabNode& node : lab.status()) {
    if (!node.up) fail("node {} is down; start it first", options.servers.size());
    options.servers.emplace_back(node.address);
    options.tables.push_back(node.table);
  }
  options.scratch = dir;
  Run run(std::move(options));
  Checker checker;
  Faults faults(run, lab);
  record(run, checking(run, checker), [&] { play_scenarios(run, faults, scenarios); });
  const bool held = print_verdict(checker);
  if (held) fmt::print("  the longest recovery took {} ms\n", faults.longest_recovery() / 1ms);
  return held;
}

bool record_to_file(const std::filesystem::path& file, const Options& options) {
  Run run(options);
  std::optional<HistoryWriter>
      writer;  // Made once the nodes have answered, so a wrong option leaves no file.
  Checker checker;
  const OperationSink check = checking(run, checker);
  const auto save_and_check = [&](Operation operation) {
    if (!writer) writer.emplace(file);
    writer->add(operation);
    check(std::move(operation));
  };
  // The faults are someone else's, so three voters may be lost at any time.
  const Instant now = Clock::now();
  run.history.new_lane().add({{.kind = Kind::outage, .sent = now, .done = now + run.options.length() + 24h}});
  record(run, save_and_check, [&] { wait_for(run, run.options.length()); });
  return print_verdict(checker);
}

bool check_file(const std::filesystem::path& file) {
  Checker checker;
  read_history(file, [&](Operation operation) { checker.add(std::move(operation)); });
  return print_verdict(checker);
}

}  // namespace tidecast::torture
