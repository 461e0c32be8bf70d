#include "feed/loader.hpp"

#include "base/start_thread.hpp"

namespace tidecast::feed {
namespace {

constexpr std::size_t kMostDeliveries = 8;
constexpr std::uint64_t kTurnsPerFairOne = 4;
constexpr Duration kStaysOpen = 10s;

}  // namespace

Loader::Ticket::Ticket(Loader& loader, const Order& order, std::function<void()> notify)
    : loader_(loader), order_(order), notify_(std::move(notify)) {
  {
    const std::lock_guard lock(loader.mutex_);
    place_ = loader.line_.insert(loader.line_.end(), this);
  }
  loader.has_work_.notify_one();
}

Loader::Ticket::~Ticket() {
  const std::lock_guard lock(loader_.mutex_);
  if (is_delivered_) {
    if (counts() && loader_.deliveries_-- == kMostDeliveries) loader_.has_work_.notify_one();
  } else if (loader_.served_ == this) {
    loader_.served_ = nullptr;
  } else {
    loader_.line_.erase(place_);
  }
}

Loader::Loader(std::unique_ptr<Shelf> shelf, std::span<const int> cores)
    : shelf_(std::move(shelf)),
      thread_(start_thread("feed", cores, [this](const std::stop_token& stop) { run(stop); })) {}

void Loader::run(const std::stop_token& stop) {
  const auto has_work = [&] { return !line_.empty() && deliveries_ < kMostDeliveries; };
  for (std::unique_lock lock(mutex_); has_work_.wait(lock, stop, has_work);) {
    served_ = take_next();
    const Order order = served_->order_;
    lock.unlock();
    Delivery delivery = fetch(order);
    lock.lock();
    if (Ticket* const ticket = std::exchange(served_, nullptr)) {
      ticket->delivery_ = std::move(delivery);
      ticket->is_delivered_ = true;
      deliveries_ += ticket->counts() ? 1 : 0;
      ticket->notify_();
    }
    if (has_work_.wait_for(lock, stop, kStaysOpen, has_work)) continue;
    lock.unlock();
    shelf_->close();
    lock.lock();
  }
}

Loader::Ticket* Loader::take_next() {
  const auto rank = [](const Ticket* ticket) {
    const Order& order = ticket->order_;
    return std::tuple(order.is_for_convoy, !order.place.is_sure && !order.unix_ns, order.place.after);
  };
  Ticket* const next = ++turns_ % kTurnsPerFairOne == 0 ? line_.front() : std::ranges::max(line_, {}, rank);
  line_.erase(next->place_);
  return next;
}

Delivery Loader::fetch(const Order& order) try {
  Delivery delivery = shelf_->fetch(order);
  if (auto* page = std::get_if<Page>(&delivery); page && order.needs_index) page->decode();
  return delivery;
} catch (const std::runtime_error& error) {
  return Error(error.what());
}

}  // namespace tidecast::feed
