#include "tidecast/client.hpp"

#include <array>

#include "client/numbers_read.hpp"
#include "client/per_thread.hpp"
#include "client/pipeline.hpp"
#include "client/remote_waits.hpp"
#include "client/replicas.hpp"
#include "client/write_stream.hpp"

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
        pipeline(cluster, sequence, options),
        replicas(cluster, options),
        remote_waits(cluster, options.silence),
        timeout(options.timeout) {}

  client::Owner owner;
  // Feeds and mirrors raise it too, and may outlive the client.
  const std::shared_ptr<std::atomic<std::uint64_t>> seen = std::make_shared<std::atomic<std::uint64_t>>(0);
  std::atomic<std::uint64_t>& sequence = *seen;
  // `sequence` may rise over a number that was read and then discarded, so reads carry these too.
  client::NumbersRead numbers_read;
  // It may also have risen over a write, at a site that was promoted without it, before the outcome came.
  std::uint64_t checked_write = 0;
  std::mutex mutex;  // Of those, and of what reads do to `sequence`.
  client::Cluster cluster;
  client::Pipeline pipeline;
  client::Replicas replicas;
  client::RemoteWaits remote_waits;
  const Duration timeout;
};

struct Caller {
  auto results() { return std::array{&scratch.values, &scratch.found_keys, &scratch.reason}; }

  std::shared_ptr<client::Lane> lane = std::make_shared<client::Lane>();
  std::vector<std::uint64_t> least;  // Of its read in progress.
  client::Replicas::Scratch scratch;
};

}  // namespace

struct Client::State {
  client::Pipeline& pipeline() const {
    shared->owner.claim();
    return shared->pipeline;
  }
  const std::shared_ptr<client::Lane>& lane() { return callers.mine().lane; }

  client::Origin origin() const {
    shared->owner.claim();
    return {{shared, &shared->cluster}, shared->timeout, {}, shared->seen};
  }

  // Reads from state no older than `after` or the highest number seen, and raises that to what it saw.
  auto carry(std::uint64_t after, auto read) {
    shared->owner.claim();
    Caller& caller = callers.mine();
    std::vector<std::uint64_t>& least = caller.least;
    std::unique_lock lock(shared->mutex);
    const std::uint64_t written = shared->pipeline.last_write();
    least.assign({after, shared->sequence});
    if (written > shared->checked_write && least.back() > written + kLeastDiscardGap)
      least.push_back(written);
    std::ranges::copy(shared->numbers_read.all(), std::back_inserter(least));
    lock.unlock();
    const auto reading = read(shared->replicas, caller.scratch, least);

    lock.lock();
    const auto carried = std::span(least).subspan(1);
    std::uint64_t refused = caller.scratch.refused;
    if (reading.refusal == Refusal::discarded && std::ranges::count(carried, refused) > 0) {
      shared->numbers_read.on_discarded(refused);
      shared->checked_write = std::max(shared->checked_write, std::min(written, refused));
      shared->sequence.compare_exchange_strong(refused, 0);
    }
    if (reading) {
      shared->numbers_read.on_served(carried, reading.sequence);
      shared->checked_write = std::max(shared->checked_write, written);
    }
    client::raise_to(shared->sequence, reading.sequence);
    return reading;
  }

  std::shared_ptr<Shared> shared;
  client::PerThread<Caller> callers;
};

Client::Client(const ClientOptions& options)
    : state_(new State{{new Shared(with_finite_times(options)), client::DeleteIfOwned()},
                       client::PerThread<Caller>(false)}) {}
Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Client Client::session() {
  return Client(std::make_unique<State>(state_->shared, client::PerThread<Caller>(true)));
}

Outcome Client::write(const Write& write) { return state_->pipeline().write(state_->lane(), write); }
void Client::submit(const Write& write) { state_->pipeline().submit(state_->lane(), write); }
void Client::flush() { state_->pipeline().flush(); }
Outcome Client::next() { return state_->pipeline().next(*state_->lane()); }
std::optional<Outcome> Client::poll() { return state_->pipeline().poll(*state_->lane()); }
std::uint64_t Client::last_request() { return state_->pipeline().last_request(); }
std::optional<Outcome> Client::last_outcome() { return state_->pipeline().last_outcome(*state_->lane()); }
void Client::forget() { state_->pipeline().forget(*state_->lane()); }
std::uint64_t Client::sequence() const { return state_->shared->sequence; }

bool Client::wait_remote(std::uint64_t sequence, std::chrono::milliseconds timeout) {
  state_->shared->owner.claim();
  return state_->shared->remote_waits.wait(sequence, finite(timeout));
}

ChangeFeed Client::changes(const ChangeOptions& options) { return {state_->origin(), options}; }
ValueFeed Client::follow(const MirrorOptions& options) { return {state_->origin(), options}; }
Mirror Client::mirror(const MirrorOptions& options) { return {state_->origin(), options}; }

std::string Client::share_nodes(std::string_view theirs) {
  return state_->origin().cluster->roster().share(theirs);
}

std::size_t Client::pending() const {
  return state_->shared->owner.is_this() ? state_->lane()->slots.size() : 0;
}

Reading Client::read_after(std::uint64_t sequence, Keys keys) {
  return state_->carry(sequence, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.read_after(scratch, least, keys);
  });
}

Reading Client::read_ranges_after(std::uint64_t sequence, Ranges ranges) {
  return state_->carry(sequence, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.read_ranges_after(scratch, least, ranges);
  });
}

Listing Client::list(std::string_view prefix, std::uint64_t cursor) {
  return state_->carry(
      0, [&](auto& nodes, auto& scratch, auto least) { return nodes.list(scratch, least, prefix, cursor); });
}

GroupPage Client::find(std::string_view pattern, Keys parts, std::string_view cursor, std::uint64_t after) {
  return state_->carry(after, [&](auto& nodes, auto& scratch, auto least) {
    return nodes.find(scratch, least, pattern, parts, cursor);
  });
}

}  // namespace tidecast
