#include "feed/service.hpp"

#include "feed/disk_shelf.hpp"

namespace tidecast::feed {
namespace {

class RingShelf final : public Loader::Shelf {
 public:
  RingShelf(const Source& source, bool is_last) : source_(source), is_last_(is_last) {}

  Delivery fetch(const Order& order) override {
    const Position end = source_.ends().of(order.is_raw);
    if (order.unix_ns) {
      if (const auto found = source_.find_time(*order.unix_ns, end)) return *found;
    } else if (auto page = source_.find(order.place, end, order.bytes)) {
      return std::move(*page);
    }
    const std::optional<Sequence> least = is_last_ ? source_.least_cursor(end) : std::nullopt;
    if (least && (order.unix_ns || *least > order.place.after)) fail_as_gone(least->next());
    return {};
  }

 private:
  const Source& source_;
  const bool is_last_;  // The node has no disk.
};

}  // namespace

Service::Service(const log::Ring& ring, disk::Disk* disk, std::span<const int> cores)
    : source_(ring), from_ring_(std::make_unique<RingShelf>(source_, !disk), cores) {
  if (!disk) return;
  from_disk_ = std::make_unique<Loader>(std::make_unique<DiskShelf>(source_, *disk), cores);
  from_disk_raw_ = std::make_unique<Loader>(std::make_unique<DiskShelf>(source_, *disk), cores);
}

// Only the whole log shows where a time first occurs, and has the records without numbers that a restart left
// out of the ring.
Loader& Service::first_loader(const Order& order) {
  const std::optional<Spot>& spot = order.place.spot;
  const bool needs_disk = order.unix_ns || (spot ? !source_.holds(spot->position) : order.is_raw);
  return needs_disk && disk_loader(order) ? *disk_loader(order) : from_ring_;
}

Loader* Service::next_loader(const Order& order, const Loader::Ticket& asked) {
  if (order.unix_ns || !asked.is_for(first_loader(order))) return nullptr;
  return asked.is_for(from_ring_) ? disk_loader(order) : &from_ring_;
}

}  // namespace tidecast::feed
