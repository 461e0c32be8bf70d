#include "tidecast/client.hpp"

#include "client/pipeline.hpp"
#include "client/replicas.hpp"

namespace tidecast {

struct Client::State {
  explicit State(const ClientOptions& options)
      : cluster(options.servers, {options.user, options.password, options.tls_ca}, options.silence),
        pipeline(cluster, sequence, options),
        replicas(cluster, options) {}

  // Reads from state no older than `after` or `sequence`, and raises `sequence` to what it saw.
  auto carry(std::uint64_t after, auto read) {
    const auto reading = read(std::max(after, sequence));
    // The caller is told once. Carrying a discarded number on would refuse every later read.
    if (reading.refusal == Refusal::discarded && after <= sequence) sequence = 0;
    sequence = std::max(sequence, reading.sequence);
    return reading;
  }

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
  require(pending() == 0, "write() was called with writes pending: take their outcomes with next()");
  submit(write);
  return next();
}

void Client::submit(const Write& write) { state_->pipeline.submit(write); }
void Client::flush() { state_->pipeline.flush(); }
Outcome Client::next() { return state_->pipeline.next(); }
std::optional<Outcome> Client::poll() { return state_->pipeline.poll(); }
std::size_t Client::pending() const { return state_->pipeline.pending(); }
std::uint64_t Client::last_request() { return state_->pipeline.last_request(); }
std::optional<Outcome> Client::last_outcome() { return state_->pipeline.last_outcome(); }
void Client::forget() { state_->pipeline.forget(); }
std::uint64_t Client::sequence() const { return state_->sequence; }

Reading Client::read_after(std::uint64_t sequence, Keys keys) {
  return state_->carry(sequence, [&](auto after) { return state_->replicas.read_after(after, keys); });
}

Reading Client::read_ranges_after(std::uint64_t sequence, Ranges ranges) {
  return state_->carry(sequence,
                       [&](auto after) { return state_->replicas.read_ranges_after(after, ranges); });
}

Listing Client::list(std::string_view prefix, std::uint64_t cursor) {
  return state_->carry(0, [&](auto after) { return state_->replicas.list(after, prefix, cursor); });
}

}  // namespace tidecast
