#include "torture/faults.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/mapping.hpp"
#include "base/types.hpp"
#include "fault/flipped_bit.hpp"
#include "table/layout.hpp"
#include "torture/recorder.hpp"

namespace tidecast::torture {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kLargestCopy = 256 << 20;
constexpr Duration kLongestScrub = 60s;

template <class Test>
Nodes those(Nodes nodes, Test test) {
  std::erase_if(nodes, [&](int node) { return !test(node); });
  return nodes;
}

bool has_line_starting(const fs::path& file, std::string_view start) {
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);)
    if (line.starts_with(start)) return true;
  return false;
}

// One in every copy of `value`, since one that has moved leaves its bytes behind, and one anywhere. Returns
// where that is.
std::uint64_t flip_bits(const LabNode& node, std::string_view value, Random& random) {
  // Only the node's own mapping can be written, as by a debugger.
  const fs::path process = fmt::format("/proc/{}", node.pid);
  std::ifstream maps(process / "maps");
  std::string line;
  while (line.find("tidecast-table") == std::string::npos || line.find(" rw-s ") == std::string::npos) {
    if (!std::getline(maps, line)) fail("cannot find the table in {}", process.string());
  }
  const off_t start = std::stoll(line, nullptr, 16);
  const Fd memory(::open((process / "mem").c_str(), O_RDWR | O_CLOEXEC));
  table::Identity identity;
  if (!memory || ::pread(memory.get(), &identity, sizeof identity, start) < 0)
    fail_errno("cannot read the memory of {}", process.string());
  Buffer copy(identity.size);
  for (std::size_t at = 0; at < copy.size(); at += kHugePageBytes) {
    if (::pread(memory.get(), &copy[at], kHugePageBytes, start + at) < 0)
      fail_errno("cannot read the table of {}", process.string());
  }
  const auto put_back = [&](std::uint64_t byte) {
    if (::pwrite(memory.get(), &copy[byte], 1, start + byte) != 1)
      fail_errno("cannot damage the table of {}", process.string());
    return byte;
  };
  const std::string_view text = to_text(copy);
  for (auto at = text.find(value); at != std::string_view::npos; at = text.find(value, at)) {
    copy[at] ^= std::byte{1};
    put_back(at);
  }
  return put_back(fault::flip_any_bit(copy, random));
}

}  // namespace

std::string listed(const Nodes& nodes) { return fmt::format("{}", fmt::join(nodes, ",")); }

Faults::Faults(Run& run, LabCommand lab)
    : run_(run),
      lane_(run.history.new_lane()),
      lab_(std::move(lab)),
      nodes_(lab_.status()),
      copies_(lab_.dir() / run.name),
      has_two_networks_(has_line_starting(nodes_[0].config, "interface_b")) {}

Faults::~Faults() {
  std::error_code ignored;
  fs::remove_all(copies_, ignored);
}

void Faults::note(Kind kind, Instant since, std::string text) {
  lane_.add({{.kind = kind, .sent = since, .done = Clock::now()}, {}, {}, std::move(text)});
}

// Once a promise is broken, the lab stays as it is for whoever looks into it.
void Faults::command(const std::string& words) {
  if (run_.failed) return;
  const Instant since = Clock::now();
  lab_.run(words);
  note(Kind::fault, since, words);
}

void Faults::complain(Promise promise, std::string text) {
  if (run_.failed) return;
  lane_.add(complaint(promise, std::move(text)));
  run_.failed = true;
}

std::vector<LabNode> Faults::checked_status() {
  std::vector<LabNode> nodes = lab_.status();
  for (int node = 0; std::cmp_less(node, nodes.size()); ++node) {
    const std::string& ended = nodes[node].ended;
    const bool was_told =
        down_.contains(node) && (ended == "signal 9" || ended == "signal 15" || ended == "exit 0");
    if (!nodes[node].up && !was_told)
      complain(Promise::survives,
               fmt::format("node {} ended with {}; see {}", node, ended, nodes[node].log.string()));
  }
  return nodes;
}

void Faults::pause(const Nodes& nodes) {
  checked_status();
  const Nodes running = those(nodes, [&](int node) { return !down_.contains(node); });
  if (!running.empty()) command("pause " + listed(running));
  paused_.insert(running.begin(), running.end());
}

void Faults::resume(const Nodes& nodes) {
  const Nodes paused = those(nodes, [&](int node) { return paused_.erase(node) != 0; });
  if (!paused.empty()) command("resume " + listed(paused));
}

void Faults::kill(const Nodes& nodes, bool gently) {
  if (gently) resume(nodes);
  const Nodes running = those(nodes, [&](int node) { return down_.insert(node).second; });
  if (running.empty()) return;
  for (const int node : running) {
    paused_.erase(node);
    if (node < kVoters) restarted_.insert(node);
  }
  const Instant since = lane_.open();
  const bool is_lone = !gently && running.size() == 1;
  const bool spares_sentry = run_.options.has_crashes && is_lone && lone_kills_++ % 2 == 1;
  command((gently ? "stop " : spares_sentry ? "crash " : "kill ") + listed(running));
  if (restarted_.size() >= 3) note(Kind::outage, since);
  lane_.settle();
}

void Faults::start(const Nodes& nodes) {
  checked_status();
  const Nodes down = those(nodes, [&](int node) { return down_.erase(node) != 0; });
  if (!down.empty()) command("start " + listed(down));
}

void Faults::slow_syncs(const std::string& nodes, Duration delay) {
  if (has_machine_faults()) command(fmt::format("disk {} --sync-delay {}ms", nodes, delay / 1ms));
}

bool Faults::may_lose_disk(int node) {
  kill({node});
  checked_status();
  if (node < kVoters && !lost_disks_.contains(node) && lost_disks_.size() == 2) return false;
  if (node < kVoters) lost_disks_.insert(node);
  return !run_.failed;
}

void Faults::lose_disk(int node, bool with_old_copy) {
  if (!may_lose_disk(node)) return;
  command(fmt::format("wipe {}", node));
  refill_folder(node, with_old_copy);
}

void Faults::lose_folder(int node, bool with_old_copy) {
  if (node >= kVoters || !may_lose_disk(node)) return;
  const Instant since = Clock::now();
  fs::remove_all(nodes_[node].data);
  note(Kind::fault, since, fmt::format("remove the folder of {}", node));
  refill_folder(node, with_old_copy);
}

void Faults::remove_folders(const Nodes& voters) {
  if (run_.failed) return;
  const Instant since = Clock::now();
  for (const int voter : voters) {
    // Moved first, or the removal could take files that the node has just made again.
    const fs::path gone = fs::path(nodes_[voter].data) += ".gone";
    fs::rename(nodes_[voter].data, gone);
    std::error_code raced;  // The node may still be adding and removing files there.
    while (fs::exists(gone) && !run_.failed) fs::remove_all(gone, raced);
  }
  note(Kind::fault, since, fmt::format("remove the folders of {} while they run", listed(voters)));
}

void Faults::remove_table(int node) {
  if (run_.failed) return;
  const Instant since = Clock::now();
  fs::remove(nodes_[node].table);
  note(Kind::fault, since, fmt::format("remove the table of {} while it runs", node));
}

void Faults::write_aside(const Command& write) {
  Reply reply;
  wait_for(run_, run_.options.recovery, [&] {
    try {
      reply = run_.connect(run_.primary).write(write);
    } catch (const ConnectionLost&) {  // NOLINT(bugprone-empty-catch): it is sent again.
    }
    return reply.type == ':';
  });
  if (reply.type != ':') complain(Promise::recovers, fmt::format("{} was not acknowledged", write[0]));
}

void Faults::damage_tables(const Nodes& nodes, std::string_view value, Random& random) {
  const std::vector<LabNode> running = lab_.status();
  pause(nodes);  // Or the value could move, and another take its place.
  if (run_.failed) return;
  run_.has_damaged_tables = true;
  for (const int node : nodes) {
    const Instant since = Clock::now();
    run_.is_damaged[node] = true;
    const std::uint64_t byte = flip_bits(running[node], value, random);
    note(Kind::fault, since, fmt::format("damage the table of {}, also at byte {}", node, byte));
  }
  resume(nodes);
  const auto unaware = [&] { return those(nodes, [&](int node) { return run_.is_damaged[node].load(); }); };
  if (!wait_for(run_, kLongestScrub, [&] { return unaware().empty(); }))
    complain(Promise::recovers, "these did not find the damage in their tables: " + listed(unaware()));
}

void Faults::refill_folder(int node, bool with_old_copy) {
  replaced_.erase(node);
  if (!with_old_copy) replaced_copies_.insert(node);
  if (!with_old_copy || !fs::exists(copy_of(node)) || run_.failed) return;
  if (replaced_copies_.contains(node)) replaced_.insert(node);
  const Instant since = Clock::now();
  fs::copy(copy_of(node), nodes_[node].data, fs::copy_options::recursive);
  note(Kind::fault, since, fmt::format("put back the old disk of {}", node));
}

void Faults::misplace_folder(int voter, bool is_restored, bool gently) {
  if (run_.failed) return;
  const Instant since = Clock::now();
  const fs::path backup = copies_ / "backup";
  fs::create_directories(copies_);
  if (is_restored) run_tidecast({"backup", "--force", "--server", nodes_[voter].address, backup});
  kill({voter}, gently);
  lose_folder(voter, false);
  const fs::path& data = nodes_[voter].data;
  run_tidecast(is_restored ? std::vector<std::string>{"restore", backup, "--data", data, "--no-other-site"}
                           : std::vector<std::string>{"init", "--data", data});
  note(Kind::fault, since, fmt::format("{} into the folder of {}", is_restored ? "restore" : "init", voter));
}

void Faults::copy_disk(int voter) {
  kill({voter});
  if (run_.failed || !fs::exists(nodes_[voter].data)) return;
  std::uintmax_t size = 0;
  for (const auto& file : fs::recursive_directory_iterator(nodes_[voter].data))
    size += file.is_regular_file() ? file.file_size() : 0;
  if (size > kLargestCopy) return;
  const Instant since = Clock::now();
  fs::create_directories(copies_);
  fs::remove_all(copy_of(voter));
  if (!replaced_.contains(voter)) replaced_copies_.erase(voter);
  fs::copy(nodes_[voter].data, copy_of(voter), fs::copy_options::recursive);
  note(Kind::fault, since, fmt::format("copy the disk of {}", voter));
}

void Faults::hand_over(int voter) {
  if (run_.failed) return;
  const Instant since = Clock::now();
  const int primary = run_.primary;
  std::string outcome;
  try {
    outcome = run_.connect(primary).call({"HANDOVER", std::to_string(voter)}).describe();
  } catch (const ConnectionLost& lost) {
    outcome = lost.what();
  }
  note(Kind::fault, since, fmt::format("HANDOVER from {} to {}: {}", primary, voter, outcome));
}

void Faults::expect_no_acknowledgement(Duration time) {
  const Instant since = lane_.open();
  wait_for(run_, time);
  if (!run_.failed) note(Kind::no_quorum, since);
  lane_.settle();
}

void Faults::hold_acknowledgements(Duration time) {
  run_.quiet = true;  // Or the writers would all be waiting for earlier writes.
  wait_for(run_, 100ms);
  slow_syncs("voters", time);
  const Instant since = lane_.open();
  lane_.add({{.kind = Kind::no_quorum, .sent = since, .done = since + time}});
  lane_.settle();
  run_.quiet = false;
  wait_for(run_, time);
  slow_syncs("voters", 0ms);
}

void Faults::expect_acknowledgement() {
  if (!await_acknowledgement(run_.options.recovery))
    complain(Promise::recovers, "no write was acknowledged, though three joined voters reach each other");
}

void Faults::expect_no_answer_to_guard(int node) {
  try {
    const Reply reply = run_.connect(node).call({"WRITE", "UNCHANGED", run_.name + ":missing", "0"});
    if (!reply.is_error("NOTPRIMARY") && !reply.is_error("UNKNOWN"))
      complain(Promise::quorum,
               fmt::format("node {} answered {} to a guard, without two standbys", node, reply.describe()));
  } catch (const ConnectionLost&) {  // NOLINT(bugprone-empty-catch): silence keeps the promise.
  }
}

void Faults::end_all() {
  command("heal");
  resume(Nodes(paused_));
  start(Nodes(down_));
}

bool Faults::await_acknowledgement(Duration most) {
  const Instant since = Clock::now();
  return wait_for(run_, most, [&] { return run_.acknowledged_was_sent.load() > since; });
}

void Faults::await_recovery() {
  for (const int voter : Nodes(replaced_)) {
    lose_disk(voter, false);
    start({voter});
  }
  const Instant since = Clock::now();
  Nodes silent;
  for (std::size_t node = 0; node < nodes_.size(); ++node) silent.insert(static_cast<int>(node));
  int slowest = 0;
  Nodes seen_serving;
  const bool recovered = wait_for(run_, run_.options.recovery, [&] {
    // Thousands of reads catch a node that serves for a moment now and then. A look at its status does not.
    const std::vector<LabNode> nodes = checked_status();
    seen_serving.merge(those(silent, [&](int node) { return nodes[node].serving; }));
    if (!silent.empty()) slowest = *silent.begin();
    std::erase_if(silent, [&](int node) {
      return seen_serving.contains(node) && run_.served_was_sent[node].load() > since;
    });
    if (silent.empty()) run_.quiet = false;  // Nodes must not need new writes in order to recover.
    return (silent.empty() && run_.acknowledged_was_sent.load() > since) || wait_for(run_, 20ms);
  });
  if (!recovered)
    complain(Promise::recovers, fmt::format("{} s after the faults ended, {}", run_.options.recovery / 1s,
                                            silent.empty() ? "no write was acknowledged"
                                                           : "these did not serve: " + listed(silent)));
  if (recovered)
    note(Kind::remark, since,
         fmt::format("recovered in {} ms; node {} served last", (Clock::now() - since) / 1ms, slowest));
  longest_recovery_ = std::max(longest_recovery_, Clock::now() - since);
  restarted_.clear();
  lost_disks_.clear();
}

}  // namespace tidecast::torture
