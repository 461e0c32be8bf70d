// Threads share one client. Each counts in a key of its own, and checks every outcome and the final count.
// usage: threads SERVER THREADS DEPTH MODE. Each thread keeps DEPTH writes pending, until the input ends.
// MODE is `plain`; `rude`, where one more thread makes writes that are rejected; or, for comparing speeds,
// `locked`, where calls take turns, or `apart`, where each thread has a client.
#include <atomic>
#include <iostream>
#include <mutex>
#include <thread>
#include <tidecast/client.hpp>

namespace {

using namespace std::chrono_literals;
using tidecast::Client, tidecast::Outcome, tidecast::Write;

std::atomic<bool> is_over = false;

void check(bool holds, const std::string& what) {
  if (holds) return;
  std::cerr << "wrong: " << what << '\n';
  std::_Exit(1);
}

// Every eighth write fails a guard, at a clause that tells the threads apart.
std::int64_t count(Client& client, int thread, std::int64_t depth, std::mutex* turns) {
  const std::string key = "count:" + std::to_string(thread);
  const auto turn = [&] { return turns ? std::unique_lock(*turns) : std::unique_lock<std::mutex>(); };
  Write write, failing;
  for (int clause = 0; clause < thread % 8; ++clause) failing.add(key, 0, 1);
  failing.absent(key);
  std::int64_t submitted = 0, taken = 0;
  std::uint64_t sequence = 0;
  if (const auto held = turn(); !client.write(write.put_int(key, 0))) check(false, "the first write");
  while (!is_over || taken < submitted) {
    const auto held = turn();
    for (; !is_over && submitted < taken + depth; ++submitted) {
      write.clear().equals(key, "value", submitted - submitted / 8).add(key, 0, 1);
      client.submit(submitted % 8 == 7 ? failing : write);
    }
    if (taken == submitted) break;
    const Outcome outcome = client.next();
    if (taken++ % 8 == 7) {
      check(outcome.status == Outcome::Status::guard_failed && outcome.clause == thread % 8U, outcome.reason);
    } else {
      check(outcome && outcome.sequence > sequence, key + " " + outcome.reason);
      sequence = outcome.sequence;
    }
  }
  const auto held = turn();
  const tidecast::FieldReading reading = client.read_fields({{key}});
  check(reading && reading.fields[0].integer() == taken - taken / 8, "the count in " + key);
  return taken;
}

void be_rude(Client& client) {
  while (!is_over) {
    client.submit(Write().put(std::string(100'000, 'k'), "v"));
    client.submit(Write().put("overtaken", "v"));
    check(client.next().status == Outcome::Status::rejected, "a long key was not rejected");
    check(client.next().status == Outcome::Status::skipped, "a write overtook a rejected one");
  }
}

}  // namespace

int main(int argc, char** argv) {
  check(argc == 5, "usage: threads SERVER THREADS DEPTH MODE");
  const std::string mode = argv[4];
  const auto connect = [&](const std::string& name) {
    return Client({.servers = {argv[1]}, .name = name, .timeout = 60s, .patience = 10s});
  };
  Client shared = connect("gateway");
  shared.declare("count:?", "INT");
  std::mutex turns;
  std::atomic<std::int64_t> writes = 0;
  std::vector<std::jthread> threads;
  const auto start = std::chrono::steady_clock::now();
  for (int thread = 0; thread < std::stoi(argv[2]); ++thread) {
    threads.emplace_back([&, thread] {
      Client own = connect("gateway-" + std::to_string(thread));
      writes += count(mode == "apart" ? own : shared, thread, std::stoi(argv[3]),
                      mode == "locked" ? &turns : nullptr);
    });
  }
  if (mode == "rude") threads.emplace_back([&] { be_rude(shared); });
  std::cin.get();
  is_over = true;
  threads.clear();
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
  std::cout << writes << " writes, " << std::int64_t(double(writes) / took.count()) << " a second\n";
}
