#include "tidecast/client.hpp"

#include "client/pipeline.hpp"
#include "client/replicas.hpp"

namespace tidecast {

struct Client::State {
  explicit State(const ClientOptions& options)
      : cluster(options.servers, {options.user, options.password, options.tls_ca}, options.silence),
        pipeline(cluster, sequence, options),
        replicas(cluster, options) {}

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
  std::uint64_t& carried = state_->sequence;
  const Reading reading = state_->replicas.read_after(std::max(sequence, carried), keys);
  // The caller is told once. Carrying a discarded number on would refuse every later read.
  if (reading.refusal == Refusal::discarded && sequence <= carried) carried = 0;
  carried = std::max(carried, reading.sequence);
  return reading;
}

}  // namespace tidecast
