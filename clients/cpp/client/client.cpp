#include "tidecast/client.hpp"

#include <fmt/ranges.h>

#include <array>

#include "base/interruptible.hpp"
#include "client/declaration.hpp"
#include "client/numbers_shown.hpp"
#include "client/per_thread.hpp"
#include "client/pipeline.hpp"
#include "client/read_rounds.hpp"
#include "client/remote_waits.hpp"
#include "client/replicas.hpp"
#include "client/thread_fields.hpp"
#include "client/write_stream.hpp"
#include "layouts/field_reader.hpp"

namespace tidecast {
namespace {

// "For ever" would overflow the clock.
std::chrono::milliseconds finite(std::chrono::milliseconds time) {
  return std::clamp<std::chrono::milliseconds>(time, 0ms, std::chrono::years(1));
}

ClientOptions with_finite_times(ClientOptions options) {
  for (std::chrono::milliseconds* time : {&options.timeout, &options.silence, &options.read_timeout})
    *time = finite(*time);
  // A node takes no more.
  if (options.patience > 60s) options.patience = 60s;
  return options;
}

// What a client and its sessions have in common.
struct Shared {
  explicit Shared(const ClientOptions& options)
      : cluster(options.servers, {options.user, options.password, options.tls_ca}, options.silence,
                client::Cluster::Site::live),
        pipeline(cluster, *shown, options),
        replicas(cluster, options),
        remote_waits(cluster, options.silence),
        timeout(options.timeout) {}

  client::Owner owner;
  // Feeds and mirrors add to it too, and may outlive the client.
  const std::shared_ptr<client::NumbersShown> shown = std::make_shared<client::NumbersShown>();
  client::Cluster cluster;
  client::Pipeline pipeline;
  client::Replicas replicas;
  client::ReadRounds rounds;
  client::RemoteWaits remote_waits;
  const Duration timeout;
};

struct Batches {
  // They take turns, since a batch's keys may lie in the result of the one before.
  std::array<client::RemoteBatch, 2> own;
  std::size_t made = 0;
  layouts::FieldReader fields{layouts::FieldReader::Lifetime::two_reads};
  client::RemoteBatch round;
  client::Replicas::Scratch scratch;
};

struct Caller {
  void leave_to(client::Remains& remains) {
    for (auto* block : {&scratch.values, &scratch.found_keys, &scratch.reason, &aside.reason})
      remains.keep(*block);
    fields.leave_to(remains);
  }

  std::shared_ptr<client::Lane> lane = std::make_shared<client::Lane>();
  std::vector<std::uint64_t> carried;  // By its read in progress.
  client::Replicas::Scratch scratch;
  client::Replicas::Scratch aside;  // For reading the layouts, which must leave the last result intact.
  client::ThreadFields fields;
  Reading last;
  std::vector<Range> whole_values;
  std::unique_ptr<Batches> batches;
};

}  // namespace

void check_batch_size(std::size_t queries) {
  if (queries > kMostBatchQueries) {
    throw std::length_error(
        fmt::format("a batch may have {} queries at most, and this has {}", kMostBatchQueries, queries));
  }
}

struct Client::State {
  client::Pipeline& pipeline() const {
    shared->owner.claim();
    return shared->pipeline;
  }
  const std::shared_ptr<client::Lane>& lane() { return callers.mine().lane; }

  client::Origin origin() const {
    shared->owner.claim();
    return {{shared, &shared->cluster}, shared->timeout, {}, shared->shown, {shared, &shared->replicas}};
  }

  // Reads from state no older than `after` or the highest number seen, and raises that to what it saw.
  auto carry(SequenceNumber after, auto read, client::Replicas::Scratch Caller::* memory = &Caller::scratch) {
    shared->owner.claim();
    Caller& caller = callers.mine();
    client::Replicas::Scratch& scratch = caller.*memory;
    client::NumbersShown& shown = *shared->shown;
    shown.list(caller.carried);
    const auto reading = read(shared->replicas, scratch, client::Replicas::Least{after, caller.carried});

    if (reading) shown.on_served(caller.carried, reading.sequence);
    const SequenceNumber refused = scratch.refused;
    if (client::is_lost_number(reading) && is_of_book(refused, shared->cluster.roster().book_id()) &&
        std::ranges::count(caller.carried, refused.value) > 0)
      shown.on_discarded(refused);
    return reading;
  }

  Batches& batches() {
    shared->owner.claim();
    std::unique_ptr<Batches>& made = callers.mine().batches;
    if (!made) made = std::make_unique<Batches>();
    return *made;
  }

  // As carry().
  std::span<const Reading> carry_batch(client::RemoteBatch& batch, std::span<const Query> queries) {
    std::vector<std::uint64_t>& carried = callers.mine().carried;
    client::NumbersShown& shown = *shared->shown;
    shown.list(carried);
    const auto readings = shared->replicas.read_batch(batches().scratch, batch, carried, queries);
    shown.on_served(carried, readings);
    for (const std::uint64_t number : batch.lost_numbers())
      if (std::ranges::count(carried, number) > 0) shown.on_discarded(number);
    return readings;
  }

  std::span<const Reading> read_batch(std::span<const Query> queries) {
    Batches& mine = batches();
    return carry_batch(mine.own[++mine.made % mine.own.size()], queries);
  }

  // As carry(), but in a round with other threads' reads if there are many. A node may hold a read for a
  // number that the client has not seen, and a signal handler may wait for another thread, so those go alone.
  Reading share(const Query& query, auto read,
                client::Replicas::Scratch Caller::* memory = &Caller::scratch) {
    shared->owner.claim();
    const auto alone = [&] { return carry(query.after, read, memory); };
    if (query.after > shared->shown->highest() || Interruptible::is_this_call()) return alone();
    client::Replicas::Scratch& scratch = callers.mine().*memory;
    client::ReadRounds::Read own{query, scratch.values, scratch.reason, std::cref(alone)};
    return shared->rounds.read(own, [this](auto all) { return carry_batch(batches().round, all); });
  }

  template <client::Replicas::Scratch Caller::* Memory>
  layouts::FieldReader::Read ranges() {
    return [this](std::span<const Query> one) {
      const auto read = [&](auto& nodes, auto& scratch, auto least) {
        return nodes.read_ranges_after(scratch, least, one.front().ranges);
      };
      return std::span(&(callers.mine().last = share(one.front(), read, Memory)), 1);
    };
  }

  SequenceNumber change_layout(const client::LayoutChange& change) const try {
    shared->owner.claim();
    const std::uint64_t number = client::change_layout(
        shared->cluster, change, Clock::now() + shared->timeout, shared->timeout, &shared->pipeline);
    shared->shown->on_acknowledged(number);
    return {number, shared->cluster.roster().book_id()};
  } catch (const client::ConnectionLost& loss) {
    throw Unavailable(
        fmt::format("no primary has answered LAYOUT, which may be sent again: {}", loss.what()));
  }

  std::shared_ptr<Shared> shared;
  client::PerThread<Caller> callers;
};

Client::Client(const ClientOptions& options)
    : state_(new State{{new Shared(with_finite_times(options)), client::DeleteIfOwned()},
                       client::PerThread<Caller>(false)}) {}
Client::Client(const ClientOptions& options, const client::Roster& known) : Client(options) {
  state_->shared->cluster.roster().stay_with(known);
}
Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Client Client::session() {
  return Client(std::make_unique<State>(state_->shared, client::PerThread<Caller>(true)));
}

SequenceNumber Client::declare(std::string_view pattern, std::string_view fields) {
  return state_->change_layout(client::layout_change("DECLARE", pattern, fields));
}

SequenceNumber Client::adopt(std::string_view pattern, std::string_view fields) {
  return state_->change_layout(client::layout_change("ADOPT", pattern, fields));
}

SequenceNumber Client::drop_layout(std::string_view pattern) {
  return state_->change_layout(client::layout_change("DROP", pattern));
}

std::vector<std::string> Client::layouts() {
  const Range whole{layouts::kLayoutsKey};
  const Query query{{&whole, 1}};
  const Reading reading = state_->ranges<&Caller::aside>()({&query, 1}).front();
  // This has used up the one refusal that the program gets for that number.
  if (client::is_lost_number(reading))
    throw Discarded(fmt::format("a write that this client has shown may be lost: {}", reading.reason));
  if (!reading) throw Unavailable(fmt::format("no node gives the layouts: {}", reading.reason));
  const auto known = layouts::decode(reading.values.front());
  std::vector<std::string> declarations;
  for (const layouts::Layout& layout : known->all()) {
    if (layout.is_active) declarations.push_back(fmt::to_string(fmt::join(layout.words(), " ")));
  }
  return declarations;
}

Outcome Client::write(const Write& write) { return state_->pipeline().write(state_->lane(), write); }
void Client::submit(const Write& write) { state_->pipeline().submit(state_->lane(), write); }
void Client::flush() { state_->pipeline().flush(); }
Outcome Client::next() { return state_->pipeline().next(*state_->lane()); }
std::optional<Outcome> Client::poll() { return state_->pipeline().poll(*state_->lane()); }
bool Client::has_outcome() const { return state_->pipeline().has_outcome(*state_->lane()); }
bool Client::has_room() const { return state_->pipeline().has_room(*state_->lane()); }
void Client::make_room() { state_->pipeline().make_room(*state_->lane()); }
std::uint64_t Client::last_request() { return state_->pipeline().last_request(); }
std::optional<Outcome> Client::last_outcome() { return state_->pipeline().last_outcome(*state_->lane()); }
void Client::forget() { state_->pipeline().forget(*state_->lane()); }

SequenceNumber Client::sequence() const {
  return {state_->shared->shown->highest(), state_->shared->cluster.roster().book_id()};
}

bool Client::wait_remote(SequenceNumber sequence, std::chrono::milliseconds timeout) {
  state_->shared->owner.claim();
  return state_->shared->remote_waits.wait(sequence, finite(timeout));
}

ChangeFeed Client::changes(const ChangeOptions& options) { return {state_->origin(), options}; }
ValueFeed Client::follow(const MirrorOptions& options) { return {state_->origin(), options}; }
Mirror Client::mirror(const MirrorOptions& options) { return {state_->origin(), options}; }

void Client::disconnect() {
  Shared& shared = *state_->shared;
  if (!shared.owner.is_this()) return;
  shared.pipeline.hang_up();
  shared.replicas.hang_up();
  shared.remote_waits.hang_up();
  shared.cluster.drop_waiting_logins();
}

std::size_t Client::pending() const {
  return state_->shared->owner.is_this() ? state_->lane()->slots.size() : 0;
}

Reading Client::read_after(SequenceNumber sequence, Keys keys) {
  state_->shared->owner.claim();
  std::vector<Range>& ranges = state_->callers.mine().whole_values;
  ranges.clear();
  for (const std::string_view key : keys) ranges.push_back({key});
  return state_->share({ranges, sequence}, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.read_after(scratch, least, keys);
  });
}

Reading Client::read_ranges_after(SequenceNumber sequence, Ranges ranges) {
  return state_->share({ranges, sequence}, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.read_ranges_after(scratch, least, ranges);
  });
}

FieldReading Client::read_fields_after(SequenceNumber sequence, Fields fields) {
  return state_->callers.mine().fields->read_fields(sequence, fields, state_->ranges<&Caller::scratch>());
}

RecordReading Client::read_records_after(SequenceNumber sequence, Keys keys) {
  return state_->callers.mine().fields->read_records(sequence, keys, state_->ranges<&Caller::scratch>());
}

std::span<const Reading> Client::read_batch(std::span<const Query> queries) {
  check_batch_size(queries.size());
  return state_->read_batch(queries);
}

std::span<const FieldReading> Client::read_fields_batch(std::span<const FieldQuery> queries) {
  check_batch_size(queries.size());
  return state_->batches().fields.read_fields(queries, [this](auto all) { return state_->read_batch(all); });
}

RecordPage Client::find_records(std::string_view pattern, Keys parts, std::string_view cursor,
                                SequenceNumber after) {
  return state_->callers.mine().fields->find_records(
      {pattern, parts, cursor, after},
      [&](const auto& own) { return find(own.pattern, own.parts, own.cursor, own.after); },
      state_->ranges<&Caller::aside>());
}

Listing Client::list(std::string_view prefix, ListCursor cursor) {
  return state_->carry(
      0, [&](auto& nodes, auto& scratch, auto least) { return nodes.list(scratch, least, prefix, cursor); });
}

GroupPage Client::find(std::string_view pattern, Keys parts, std::string_view cursor, SequenceNumber after) {
  return state_->carry(after, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.find(scratch, least, pattern, parts, cursor);
  });
}

}  // namespace tidecast
