#pragma once

#include "feed/loader.hpp"
#include "feed/source.hpp"

namespace tidecast::disk {
class Disk;
}

namespace tidecast::feed {

// A node's change feed: what all its client threads share. Any thread.
class Service {
 public:
  struct Counters {
    std::atomic<std::uint64_t> consumers{0};  // Open connections that have asked for changes.
    std::atomic<std::uint64_t> replies{0};
    std::atomic<std::uint64_t> bytes_sent{0};
    std::atomic<std::uint64_t> history_bytes{0};  // Of the log, read for consumers that were not at the tail.
    std::atomic<std::uint64_t> refusals{0};
  };

  // `disk` is null on a plain replica.
  Service(const log::Ring& ring, disk::Disk* disk, std::span<const int> cores);

  Source& source() { return source_; }
  Counters& counters() { return counters_; }

  // The loader to ask first, and the one to ask if `asked` has nothing. That may be null.
  Loader& first_loader(const Order& order);
  Loader* next_loader(const Order& order, const Loader::Ticket& asked);

 private:
  Loader* disk_loader(const Order& order) { return (order.is_raw ? from_disk_raw_ : from_disk_).get(); }

  Source source_;
  Counters counters_;
  // Each has its own line, so that a slow disk delays nobody who does not need it, and no crowd of consumers
  // delays an archiver there.
  Loader from_ring_;
  std::unique_ptr<Loader> from_disk_, from_disk_raw_;
};

}  // namespace tidecast::feed
