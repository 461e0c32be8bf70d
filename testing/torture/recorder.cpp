#include "torture/recorder.hpp"

#include <list>
#include <thread>

#include "base/types.hpp"
#include "torture/consumers.hpp"
#include "torture/copier.hpp"
#include "torture/declarer.hpp"
#include "torture/finder.hpp"
#include "torture/lister.hpp"
#include "torture/monitor.hpp"
#include "torture/readers.hpp"
#include "torture/rivals.hpp"
#include "torture/writer.hpp"

namespace tidecast::torture {
namespace {

constexpr std::uint32_t kOnceWriters = 4;
constexpr std::uint32_t kWriters = kOnceWriters + 2;
constexpr std::uint32_t kFirstRival = kWriters;
constexpr int kLocalReaders = 2;

// Starts threads whose errors end the run, and keeps the first for the caller.
class Crew {
 public:
  explicit Crew(Run& run) : run_(run) {}

  template <class Body>
  std::jthread start(Body body) {
    return std::jthread([this, body = std::move(body)](const std::stop_token& stop) mutable {
      attempt([&] { body(stop); });
    });
  }
  void attempt(const std::function<void()>& body) {
    try {
      body();
    } catch (const std::exception&) {
      std::call_once(failed_, [&] { error_ = std::current_exception(); });
      run_.failed = true;
    }
  }
  void rethrow() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  Run& run_;
  std::once_flag failed_;
  std::exception_ptr error_;
};

void learn_cluster(Run& run) {
  for (const Server& server : run.options.servers) {
    const Info info = Connection(server, run.options.access, 10s).info();
    run.staleness = std::max<Duration>(run.staleness, number_in(info, "staleness_us") * 1us);
    run.book = std::max<std::uint64_t>(run.book, std::strtoull(info.at("book_id").c_str(), nullptr, 16));
  }
}

void apply_load(Run& run, Crew& crew, const std::function<void()>& meanwhile) {
  Random seeds(~run.options.seed);
  std::list<std::jthread> clients;
  for (std::uint32_t client = 0; client < kWriters; ++client)
    clients.push_back(crew.start([&run, client, seed = seeds.next()](const std::stop_token& stop) {
      const auto style = client < kOnceWriters ? Writer::Style::once : Writer::Style::sessions;
      Writer(run, style, client, seed, run.options.writes_per_second / kWriters).work(stop);
    }));
  for (const Haunt haunt : {Haunt::watched_node, Haunt::any_node, Haunt::any_node, Haunt::primary})
    clients.push_back(crew.start([&run, haunt, seed = seeds.next()](const std::stop_token& stop) {
      read_over_resp(run, seed, haunt, stop);
    }));
  for (int i = 0; i < kLocalReaders && !run.options.tables.empty(); ++i)
    clients.push_back(crew.start(
        [&run, seed = seeds.next()](const std::stop_token& stop) { read_locally(run, seed, stop); }));
  clients.push_back(crew.start([&run, seed = seeds.next()](const std::stop_token& stop) {
    play_rivals(run, kFirstRival, seed, stop);
  }));
  clients.push_back(
      crew.start([&run, seed = seeds.next()](const std::stop_token& stop) { list_keys(run, seed, stop); }));
  if (!run.options.scratch.empty())
    clients.push_back(crew.start(
        [&run, seed = seeds.next()](const std::stop_token& stop) { take_copies(run, seed, stop); }));
  for (const std::uint32_t digits : {0, 1})
    clients.push_back(crew.start([&run, digits, seed = seeds.next()](const std::stop_token& stop) {
      follow_feed(run, digits, seed, stop);
    }));
  clients.push_back(
      crew.start([&run, seed = seeds.next()](const std::stop_token& stop) { read_mirror(run, seed, stop); }));
  clients.push_back(
      crew.start([&run, seed = seeds.next()](const std::stop_token& stop) { find_groups(run, seed, stop); }));
  clients.push_back(
      crew.start([&run, seed = seeds.next()](const std::stop_token& stop) { add_fields(run, seed, stop); }));
  crew.attempt(meanwhile);
  for (std::jthread& client : clients) client.request_stop();
}

// Sends a write that can safely be applied twice, until it is acknowledged.
std::uint64_t insist(Run& run, Lane& lane, const Command& clauses) {
  Reply reply;
  const bool acknowledged = wait_for(run, run.options.recovery, [&] {
    try {
      reply = Connection(run.options.servers[run.primary], run.options.access, 10 * run.options.timeout)
                  .write(clauses);
    } catch (const ConnectionLost&) {
      return false;
    }
    return reply.type == ':';
  });
  if (!acknowledged && !run.failed)
    lane.add(complaint(Promise::recovers, "a last write got " + reply.describe()));
  return reply.number;
}

void audit_and_tidy(Run& run, Crew& crew) {
  Lane& lane = run.history.new_lane();
  const std::uint64_t last = insist(run, lane, {"REMOVE", run.name});
  {
    std::list<std::jthread> auditors;
    for (std::size_t node = 0; node < run.options.servers.size(); ++node)
      auditors.push_back(
          crew.start([&, node](const std::stop_token&) { read_final_state(run, node, last); }));
  }
  wait_for(run, 3 * run.options.timeout);  // The monitor compares the hashes, now that nothing changes.

  Command write;
  for (Key key = 0; key < session_head(run.sessions); ++key) {
    write.insert(write.end(), {"REMOVE", key_name(run.name, key)});
    if (write.size() >= kMaxClauses) insist(run, lane, std::exchange(write, {}));
  }
  for (std::uint32_t client = 0; client < kOnceWriters; ++client)
    write.insert(write.end(), {"FORGET", run.client_name(client)});
  write.insert(write.end(), {"FORGET", run.client_name(kFirstRival)});
  insist(run, lane, write);
}

}  // namespace

bool wait_for(const Run& run, Duration most, const std::function<bool()>& until) {
  for (const Instant deadline = Clock::now() + most; !run.failed;) {
    if (until()) return true;
    const Duration left = deadline - Clock::now();
    if (left <= 0s) break;
    std::this_thread::sleep_for(std::min<Duration>(left, 5ms));
  }
  return false;
}

void record(Run& run, const OperationSink& sink, const std::function<void()>& meanwhile) {
  learn_cluster(run);
  declare_layouts(run);
  const auto staleness_us = static_cast<std::uint32_t>(run.staleness / 1us);
  Operation begin{{.kind = Kind::begin, .detail = staleness_us, .sent = Clock::now()}};
  begin.text = fmt::format("seed {}", run.options.seed);
  sink(std::move(begin));

  Crew crew(run);
  Monitor monitor(run);
  Operation end{{.kind = Kind::end}};
  {
    const std::jthread collector = crew.start([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms))
        crew.attempt([&] { run.history.drain(sink); });
    });
    const std::jthread watcher = crew.start([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) monitor.poll();
    });
    apply_load(run, crew, meanwhile);
    end.done = Clock::now();
    audit_and_tidy(run, crew);
  }
  crew.rethrow();
  run.history.drain(sink);
  end.text = run.tally.summary() + "\n  " + monitor.summary();
  if (!run.failed) sink(std::move(end));
}

}  // namespace tidecast::torture
