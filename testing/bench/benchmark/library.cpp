// Times pipelined `trading` writes through the C++ library: library_benchmark [CLIENTS [SERVER]]
// Each client has a thread. SERVER must be a lab's, since its keys are overwritten. Without it, the clients
// write to one server thread in this process, behind a node that answers at once, and that thread is timed
// too.
#include <latch>
#include <thread>
#include <tidecast/client.hpp>

#include "base/test_scratch.hpp"
#include "base/threads.hpp"
#include "resp/parser.hpp"
#include "resp/server.hpp"
#include "resp/test_bare_node.hpp"
#include "resp/write_builder.hpp"
#include "rig.hpp"
#include "writes/request_format.hpp"

namespace tidecast::bench {
namespace {

constexpr std::size_t kWrites = 1'500'000;  // Of each client.
constexpr std::size_t kInFlight = 8000;

// A lane's writes, made beforehand so that only the library is timed.
Buffer clauses_of(const Plan& plan, std::size_t lane) {
  PlanEncoder encoder = encoder_for(plan, lane);
  Commands command;
  resp::Parser parser;
  resp::WriteBuilder builder;
  const layouts::Layouts layouts = declared(plan.shape().workload);
  Buffer clauses;
  for (std::uint64_t index = 1; index <= kWrites; ++index, command.clear(), parser.clear()) {
    encoder.encode(command, index, index);
    parser.parse(command.queued());
    resp::WriteBuilder::Tally tally;
    append(clauses, builder.encode(parser.words().subspan(1), tally, {}, layouts));
  }
  return clauses;
}

void submit(Client& client, Write& write, std::size_t in_flight) {
  client.submit(write);
  write.clear();
  while (client.pending() > in_flight)
    require(client.next().status <= Outcome::Status::guard_failed, "each write is decided");
}

// The fields that those bytes of a record hold, valid until the thread's next call.
Write::Values fields_in(const layouts::Layout& layout, std::uint32_t offset, std::string_view bytes) {
  thread_local std::vector<NamedValue> values;
  values.clear();
  for (const layouts::Field* field = layout.field_over(offset); !bytes.empty(); ++field) {
    const std::string_view range = bytes.substr(0, field->size);
    field->type == layouts::Type::integer ? values.emplace_back(field->name, field->in_range(range)->number)
                                          : values.emplace_back(field->name, range);
    bytes.remove_prefix(range.size());
  }
  return values;
}

void send_all(Bytes clauses, Client& client) {
  const layouts::Layouts layouts = declared(Workload::trading);
  Write write;
  for (std::size_t left = kWrites; const writes::EncodedClause clause : writes::EncodedClauses(clauses)) {
    const layouts::Layout* const layout = layouts.of_key(clause.key());
    const auto name = [&] { return std::string_view(layout->field_over(clause.offset())->name); };
    const auto fields = [&] { return fields_in(*layout, clause.offset(), to_text(clause.bytes())); };
    switch (clause.verb()) {
      case writes::Verb::add: write.add(clause.key(), name(), clause.number()); break;
      case writes::Verb::at_most: write.at_most(clause.key(), name(), clause.number()); break;
      case writes::Verb::patch: write.patch_fields(clause.key(), fields()); break;
      case writes::Verb::put: write.put_fields(clause.key(), fields()); break;
      case writes::Verb::remove: write.remove(clause.key()); break;
      default: require(clause.verb() == writes::Verb::once, "the library adds the only other clause");
    }
    if (clause.ends_request()) submit(client, write, --left > 0 ? kInFlight : 0);
  }
}

void time_clients(const Plan& plan, std::size_t count, const std::string& server) {
  std::latch ready(static_cast<std::ptrdiff_t>(count));
  std::vector<std::jthread> threads(count);
  for (std::size_t lane = 0; lane < count; ++lane) {
    threads[lane] = std::jthread([&, lane] {
      const Buffer clauses = clauses_of(plan, lane);
      Client client({.servers = {server}, .name = fmt::format("library-{}", lane)});
      client.last_request();
      ready.arrive_and_wait();
      place_thread("library", {});  // For profiles.
      const Instant start = Clock::now();
      const Duration run_before = thread_time();
      send_all(clauses, client);
      fmt::print("client {}: {:.2f} million writes/s, {} ns of processor time each\n", lane,
                 kWrites / to_microseconds(Clock::now() - start),
                 (thread_time() - run_before).count() / kWrites);
    });
  }
}

void time_with_cluster(const Plan& plan, std::size_t count, const std::string& server) {
  Client loader({.servers = {server}, .name = "library-loader"});
  const layouts::Layouts layouts = declared(Workload::trading);
  for (const layouts::Layout& layout : layouts.all()) {
    const std::vector<std::string> words = layout.words();
    loader.declare(words[0], fmt::to_string(fmt::join(words.begin() + 1, words.end(), " ")));
  }
  Write write;
  TradingRecord record;
  for (KeyNumber key = 0; key < plan.shape().keys; ++key) {
    if (!plan.day()->starts_present(key)) continue;
    const KeyText name = plan.name(key);
    submit(loader,
           write.put_fields(name.view(), fields_in(*layouts.of_key(name.view()), 0, record.make(key, {}))),
           kInFlight);
  }
  submit(loader, write.put("library-loaded", ""), 0);
  time_clients(plan, count, server);
}

class PretendPrimary : public resp::BareNode {
 public:
  using BareNode::BareNode;
  resp::Fields info() override {
    return {{"role", "primary"}, {"epoch", 1UL}, {"serving", 1UL}, {"cluster_id", "aa"}};
  }
};

void time_with_bare_node(const Plan& plan, std::size_t count) {
  const Scratch folder("/dev/shm");
  const std::filesystem::path file = folder / "table";
  table::Table table(file, capacity_for(plan));
  load(plan, table);
  PretendPrimary node(table);
  const std::jthread answering([&](const std::stop_token& stop) {
    for (std::uint64_t number = 0; !stop.stop_requested();) {
      if (!node.writes.submitted.front()) continue;
      writes::Batch& batch = **node.writes.submitted.front();
      node.writes.submitted.pop();
      batch.outcomes.assign(batch.count, {.number = number += batch.count});
      node.answer(batch);
    }
  });
  Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const Address address = local_address(listener.get());
  config::Config config{.table = file, .idle = Idle::spin};
  config.clients.trust_local_users = true;
  const resp::Server server(config, std::move(listener), node);
  time_clients(plan, count, address.to_string());
  fmt::print("server thread: {} ns a write\n",
             node.duties.clients.front().time().count() / (count * kWrites));
}

}  // namespace
}  // namespace tidecast::bench

int main(int argc, char** argv) {
  using namespace tidecast::bench;
  if (argc == 2 && std::string_view(argv[1]) == "--brief") {  // Only shows that it runs.
    Shape shape = trading({});
    shape.keys = 20'000;
    time_with_bare_node(Plan(shape), 1);
    return 0;
  }
  const std::size_t clients = argc > 1 ? tidecast::parse_whole<std::size_t>(argv[1]).value_or(0) : 1;
  if (clients == 0 || clients > kMaxLanes) {
    fmt::print(stderr, "usage: library_benchmark [CLIENTS [SERVER]], with 1 to {} clients\n", kMaxLanes);
    return 2;
  }
  const Plan plan(trading({}));
  argc > 2 ? time_with_cluster(plan, clients, argv[2]) : time_with_bare_node(plan, clients);
}
