// Takes writes along their whole path on one thread, and times each stage: a connection parses and drafts
// them, the sequencer decides, the connection replies, a replica applies, and a local reader checks.
// Every run does exactly the same work, so benchmarks/instructions.py can count it.
// usage: path_benchmark [MIX [BATCH [KEYS [WRITES [resp]]]]]
// The writes are binary, as the libraries send them, unless the last word asks for plain RESP.
#include <sys/epoll.h>
#include <sys/socket.h>
#include <valgrind/valgrind.h>

#include "base/test_scratch.hpp"
#include "bench/risk_checks.hpp"
#include "resp/connection.hpp"
#include "resp/test_bare_node.hpp"
#include "rig.hpp"
#include "writes/applier_queue.hpp"

namespace tidecast::bench {
namespace {

// Both ends of a lane's connection.
class Client {
 public:
  Client(const Plan& plan, std::size_t lane, resp::Context& context, bool is_plain)
      : encoder_(encoder_for(plan, lane)) {
    if (!is_plain) commands_.act_as_library();
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) != 0) fail_errno("cannot connect");
    socket_ = Fd(ends[0]);
    connection.emplace(context,
                       resp::Arrival{.socket = {Fd(ends[1]), nullptr}, .visitor = {resp::Role::write}});
  }

  void send_writes(std::size_t count) {
    commands_.clear();
    encoder_.encode(commands_, sent_ + 1, sent_ + count);
    sent_ += count;
    const std::string_view bytes = commands_.queued();
    require(send(socket_.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes),
            "a batch fits the socket");
    connection->on_events(EPOLLIN | EPOLLOUT);
  }

  void take_replies(std::size_t count) {
    std::array<char, 64 * 1024> replies;
    const ssize_t size = std::max<ssize_t>(0, recv(socket_.get(), replies.data(), replies.size(), 0));
    client::Reply reply;
    for (std::string_view rest(replies.data(), size); !rest.empty();) {
      if (rest.starts_with(binary::kMarker)) {
        count -= tidecast::load<binary::Run>(to_bytes(rest).data()).count;
        rest.remove_prefix(sizeof(binary::Run));
      } else {
        rest.remove_prefix(client::parse_reply(rest, reply));
        count -= reply.type != client::Reply::Type::bulk;  // That is a sum.
      }
    }
    require(count == 0, "each write is answered");
  }

  std::optional<resp::Connection> connection;

 private:
  PlanEncoder encoder_;
  Commands commands_;
  Fd socket_;
  std::uint64_t sent_ = 0;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its tables are aligned.
class Path {
 public:
  Path(const Plan& plan, std::size_t batch, bool is_plain) : plan_(plan), batch_(batch) {
    load(plan, replica_);
    replica_.serve_until(Clock::now() + 24h, Clock::now());
    reader_ = Reader::open(replica_file_);
    for (std::size_t lane = 0; lane < plan.shape().lanes; ++lane)
      clients_.emplace_back(plan, lane, context_, is_plain);
  }

  void time(std::size_t writes) {
    constexpr std::size_t kSlices = 25;
    const std::size_t turns = std::max<std::size_t>(1, writes / batch_ / kSlices);
    std::array<Stopwatch, 6> watches;
    auto& [parsing, deciding, replying, applying, reading, reading_ranges] = watches;
    for (std::size_t turn = 0; turn < kSlices * turns; ++turn) {
      if (turn % turns == 0) std::ranges::for_each(watches, &Stopwatch::next_slice);
      Client& client = clients_[turn % clients_.size()];
      client.send_writes(batch_);
      for (std::size_t left = batch_; left > 0;) {
        parsing.time([&] { stage_parse_and_draft(client); });
        for (; backend_.writes.submitted.front(); backend_.writes.submitted.pop()) {
          writes::Batch& batch = **backend_.writes.submitted.front();
          deciding.time([&] { stage_decide(batch); });
          records_.push_back(node_.log_next(batch.count));
          applying.time([&] { stage_apply(); });
          left -= batch.count;
          backend_.answer(batch);
        }
      }
      replying.time([&] { stage_reply(client); });
      client.take_replies(batch_);
      draw_checks(false);
      reading.time([&] { stage_read_whole(); });
      draw_checks(true);
      reading_ranges.time([&] { stage_read_ranges(); });
    }
    fmt::print(
        "ns for each of {} writes and checks\n parse+draft  decide   reply   apply    read  ranges\n    ",
        kSlices * turns * batch_);
    for (Stopwatch& watch : watches) fmt::print("{:>8.0f}", watch.ns_each(turns * batch_));
    fmt::print("\n");
  }

 private:
  // The count finds these by their names.
  [[gnu::noinline]] static void stage_parse_and_draft(Client& client) {
    require(client.connection->advance() != resp::Wait::removal, "the connection stays open");
  }
  [[gnu::noinline]] void stage_decide(writes::Batch& batch) {
    node_.queue.push(batch.to_decide(), batch.outcomes);
    while (node_.queue.work() == 0) continue;
  }
  [[gnu::noinline]] void stage_reply(Client& client) {
    context_.submitter.collect([](resp::Connection& to, const writes::Batch& batch) { to.deliver(batch); });
    client.connection->advance();
  }
  // As on a node, a record is prepared when it arrives, and applied a few records later.
  [[gnu::noinline]] void stage_apply() {
    queue_.push(records_.back());
    if (records_.size() < kPendingBatches / 2) return;
    queue_.commit(SIZE_MAX, 1);
    queue_.finish_alone();
    require(queue_.pop(), "the record applies");
    records_.pop_front();
  }
  [[gnu::noinline]] void stage_read_whole() { require(is_served(), "whole records are served"); }
  [[gnu::noinline]] void stage_read_ranges() { require(is_served(), "ranges are served"); }

  bool is_served() {
    if (batch_ == 1) return bool{reader_->read_ranges(queries_[0].ranges)};
    return std::ranges::all_of(reader_->read_batch(queries_), &Reading::operator bool);
  }

  void draw_checks(bool by_range) {
    for (std::size_t drawn = 0; Query & query : queries_) {
      const RiskCheck check = checks_.next();
      query.ranges = {&ranges_[drawn], check.count};
      for (const KeyNumber key : check.keys()) {
        const std::string_view name = (names_[drawn] = plan_.name(key)).view();
        ranges_[drawn++] = by_range ? range_of(plan_, key, name) : Range{name};
      }
    }
  }

  const Plan& plan_;
  const std::size_t batch_;
  const Scratch folder_{"/dev/shm"};
  const std::filesystem::path primary_file_ = folder_ / "primary", replica_file_ = folder_ / "replica";

  Node node_{plan_, {}, primary_file_};
  resp::BareNode backend_{node_.table()};
  resp::Services services_{
      {.table = primary_file_},
      backend_,
      Replaceable(std::make_shared<const resp::Credentials>(config::Clients{.trust_local_users = true})),
      resp::Ration(0)};
  resp::Context context_{services_, 0};
  std::deque<Client> clients_;

  table::Table replica_{replica_file_, capacity_for(plan_)};
  writes::Applier applier_{replica_};
  writes::ApplierQueue queue_{applier_, {}};
  std::deque<log::Record> records_;

  std::optional<Reader> reader_;
  RiskChecks checks_{plan_, 1};
  std::vector<KeyText> names_{batch_ * RiskCheck::kMostKeys};
  std::vector<Range> ranges_{names_.size()};
  std::vector<Query> queries_{batch_};
};

}  // namespace
}  // namespace tidecast::bench

// Under Valgrind, and only there, time stands still, so that no count depends on it.
extern "C" int I_REPLACE_SONAME_FNNAME_ZU(libcZdsoZa, clock_gettime)(clockid_t /*clock*/, timespec* time) {
  *time = {.tv_sec = 1000};
  return 0;
}

int main(int argc, char** argv) {
  using namespace tidecast;
  const auto number = [&](int at, std::uint32_t usual) {
    return argc > at ? parse_whole<std::uint32_t>(argv[at]).value_or(0) : usual;
  };
  const auto* mix = std::ranges::find(bench::kCases, argc > 1 ? argv[1] : "trading", &bench::Case::name);
  const std::uint32_t batch = number(2, 24), keys = number(3, 1'000'000), writes = number(4, 1'200'000);
  if (mix == bench::kCases.end() || batch == 0 || batch > 256 || keys < 10'000 ||
      (argc > 5 && std::string_view(argv[5]) != "resp")) {
    fmt::print(
        stderr,
        "usage: path_benchmark [MIX [BATCH [KEYS [WRITES [resp]]]]], with a batch of 1 to 256 and at least "
        "10000 keys\n");
    return 2;
  }
  bench::Shape shape = mix->shape;
  shape.keys = keys;
  const bench::Plan plan(shape);
  bench::Path(plan, batch, argc > 5).time(writes);
}
