#include "bench/valkey.hpp"

#include <sys/epoll.h>

#include "bench/record.hpp"

namespace tidecast::bench {
namespace {

constexpr std::string_view kChannel = "tidecast-bench";
constexpr std::uint64_t kLargestGroup = 65536;  // Of writes under one WAIT.

}  // namespace

std::uint64_t ValkeyWriter::room(std::uint64_t in_flight) const {
  if (!confirmed_) return kBatch;
  // WAIT blocks its connection, so writes sent behind it would each wait for another, in small batches.
  return in_flight > 0 ? 0 : kLargestGroup;
}

void ValkeyWriter::request(Pipe& pipe, std::uint64_t first, std::uint64_t last) {
  for (std::uint64_t index = first; index <= last; ++index) {
    const KeyNumber key = plan_.write(lane(), index).front().key;
    if (plan_.shape().workload == Workload::fields) {
      pipe.begin(4);
      pipe.word("SETRANGE");
      pipe.word(KeyText(key).view());
      pipe.number(Field::offset_in(key));
      pipe.word(Field(key, {index}).view());
    } else {
      pipe.command({"SET", KeyText(key).view(), Record(Workload::records, key, {index}).view()});
    }
    if (number_of(index).value % stride_ != 0) continue;
    pipe.command({"CLIENT", "REPLY", "SKIP"});
    pipe.command({"PUBLISH", kChannel, std::to_string(number_of(index).value)});
  }
  if (confirmed_) pipe.command({"WAIT", "2", "0"});
}

void ValkeyWriter::answered(const Reply& /*reply*/) {
  if (!confirmed_) return acknowledge(number_of(acknowledged() + 1));
  if (unconfirmed_++ < ever_sent() - acknowledged()) return;
  unconfirmed_ = 0;
  while (acknowledged() < ever_sent()) acknowledge(number_of(acknowledged() + 1));
}

ValkeyObserver::ValkeyObserver(const Target& target, std::span<const std::size_t> nodes,
                               Channel<Sighting>& sightings)
    : nodes_(nodes.begin(), nodes.end()), epoll_(::epoll_create1(EPOLL_CLOEXEC)), sightings_(sightings) {
  for (const std::size_t node : nodes) {
    epoll_event wanted{EPOLLIN, {.u64 = pipes_.size()}};
    Pipe& pipe = pipes_.emplace_back(target.nodes[node].server);
    pipe.call({"SUBSCRIBE", kChannel});
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, pipe.fd(), &wanted) != 0)
      fail_errno("cannot watch a socket");
  }
}

bool ValkeyObserver::poll() {
  std::array<epoll_event, 64> events;
  const int ready = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int at = 0; at < ready; ++at) {
    const std::size_t which = events[at].data.u64;
    pipes_[which].receive();
    const Instant now = Clock::now();
    while (const Reply* message = pipes_[which].next()) {
      const auto number = static_cast<std::uint64_t>(parse_integer(message->items.at(2).value_or("")));
      sightings_.send({nodes_[which], {number}, {}, now});
    }
  }
  return ready > 0;
}

}  // namespace tidecast::bench
