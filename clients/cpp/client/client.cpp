#include "tidecast/client.hpp"

#include <pthread.h>

#include "client/pipeline.hpp"
#include "client/replicas.hpp"

namespace tidecast {
namespace {

// Higher in a child than in its parent. Unlike getpid(), it costs no system call.
std::uint64_t generation = 1;
[[maybe_unused]] const int kForkHandler = pthread_atfork(nullptr, nullptr, [] { ++generation; });

}  // namespace

struct Client::State {
  explicit State(const ClientOptions& options)
      : cluster(options.servers, {options.user, options.password, options.tls_ca}, options.silence),
        pipeline(cluster, sequence, options),
        replicas(cluster, options) {}

  // A child shares its parent's sockets, claim and request numbers, so it would take the parent's replies.
  // Destroying its copy is harmless, because that only closes descriptors and sends nothing.
  State& owned() {
    if (owner == 0) owner = generation;
    if (owner != generation)
      throw std::logic_error("this client belongs to another process: make a new one after a fork");
    return *this;
  }

  // Reads from state no older than `after` or `sequence`, and raises `sequence` to what it saw.
  auto carry(std::uint64_t after, auto read) {
    const auto reading = read(owned().replicas, std::max(after, sequence));
    // The caller is told once. Carrying a discarded number on would refuse every later read.
    if (reading.refusal == Refusal::discarded && after <= sequence) sequence = 0;
    sequence = std::max(sequence, reading.sequence);
    return reading;
  }

  std::uint64_t owner = 0;  // The generation of the process that first used it.
  std::uint64_t sequence = 0;
  client::Cluster cluster;
  client::Pipeline pipeline;
  client::Replicas replicas;
};

Client::Client(const ClientOptions& options) : state_(std::make_unique<State>(options)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Outcome Client::write(const Write& write) {
  require(state_->owned().pipeline.pending() == 0,
          "write() was called with writes pending: take their outcomes with next()");
  submit(write);
  return next();
}

void Client::submit(const Write& write) { state_->owned().pipeline.submit(write); }
void Client::flush() { state_->owned().pipeline.flush(); }
Outcome Client::next() { return state_->owned().pipeline.next(); }
std::optional<Outcome> Client::poll() { return state_->owned().pipeline.poll(); }
std::size_t Client::pending() const { return state_->pipeline.pending(); }
std::uint64_t Client::last_request() { return state_->owned().pipeline.last_request(); }
std::optional<Outcome> Client::last_outcome() { return state_->owned().pipeline.last_outcome(); }
void Client::forget() { state_->owned().pipeline.forget(); }
std::uint64_t Client::sequence() const { return state_->sequence; }

Reading Client::read_after(std::uint64_t sequence, Keys keys) {
  return state_->carry(sequence, [&](auto& nodes, auto after) { return nodes.read_after(after, keys); });
}

Reading Client::read_ranges_after(std::uint64_t sequence, Ranges ranges) {
  return state_->carry(sequence,
                       [&](auto& nodes, auto after) { return nodes.read_ranges_after(after, ranges); });
}

Listing Client::list(std::string_view prefix, std::uint64_t cursor) {
  return state_->carry(0, [&](auto& nodes, auto after) { return nodes.list(after, prefix, cursor); });
}

}  // namespace tidecast
