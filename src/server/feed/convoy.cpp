#include "feed/convoy.hpp"

namespace tidecast::feed {
namespace {

// Fewer do as well by themselves, since a loader then decodes for them.
constexpr std::size_t kLeastCrowd = 4;
// All who wait are tried again at each page, which for a crowd costs about as much as sorting this.
constexpr std::size_t kPageBytes = 512 * 1024;
// A pass that nobody has moved on for so long gives way to the next.
constexpr Duration kLongestHalt = 20ms;
constexpr Duration kLongestAbsence = 100ms;

}  // namespace

Convoy::Rider::Rider(Convoy& convoy, const Filter& filter)
    : convoy_(convoy),
      subscription_(convoy.sorter_, filter, convoy.no_wake_),
      seat_(convoy.riders_.insert(convoy.riders_.end(), this)) {}

Convoy::Rider::~Rider() {
  convoy_.riders_.erase(seat_);
  if (convoy_.riders_.empty()) convoy_.ticket_.reset();
}

bool Convoy::carry(Rider& rider, Place& place, Output& output, Instant now) {
  const Sequence before = rider.after_ = place.after;
  rider.tried_ = now;
  collect();
  if (sorter_.has_all_after(rider.subscription_, before)) {
    const Spot end = *sorter_.end();
    if (place.is_sure && before < end.sequence) sorter_.give(rider.subscription_, place, output);
    const bool has_moved = place.after > before || !output.bytes().empty();
    if (place.after >= end.sequence && !is_over_) {
      if (!ticket_) order({end.sequence, end, true});
      next_pass_ = now + kLongestHalt;
      return place.is_sure && place.after == end.sequence;
    }
    if (has_moved) return true;
  }
  if (!ticket_ && now >= next_pass_) consider_new_pass(now);
  return false;
}

void Convoy::consider_new_pass(Instant now) {
  if (riders_.size() < kLeastCrowd) return;
  next_pass_ = now + kLongestHalt;
  std::vector<Sequence> places;
  for (const Rider* rider : riders_) {
    if (now <= rider->tried_ + kLongestAbsence) places.push_back(rider->after_);
  }
  if (places.size() < kLeastCrowd) return;
  sorter_.stop();
  order({std::ranges::min(places)});
}

void Convoy::order(const Place& place) {
  order_ = {.place = place, .bytes = kPageBytes, .is_for_convoy = true};
  log_end_ = service_.source().ends().sound;
  ticket_.emplace(service_.first_loader(order_), order_, notify_);
}

// Each consumer meets any trouble again, in a page of its own.
void Convoy::collect() {
  const Delivery* const delivery = ticket_ ? ticket_->delivery() : nullptr;
  if (!delivery) return;
  const bool is_lacking = std::holds_alternative<std::monostate>(*delivery);
  if (Loader* const next = is_lacking ? service_.next_loader(order_, *ticket_) : nullptr) {
    ticket_.emplace(*next, order_, notify_);
    return;
  }
  const Page* const page = std::get_if<Page>(delivery);
  if (page) {
    service_.counters().history_bytes += page->bytes().size();
    sorter_.offer_start(page->start());
    sorter_.extend(*page);
  }
  is_over_ = !page || page->bytes().empty() || page->end().position >= log_end_;
  ticket_.reset();
}

void Convoy::tidy() {
  collect();
  sorter_.tidy();
}

}  // namespace tidecast::feed
