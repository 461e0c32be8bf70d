#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <variant>

#include "base/error.hpp"
#include "feed/scan.hpp"

namespace tidecast::feed {

// What a consumer needs that the tail lacks.
struct Order {
  Place place;
  std::optional<std::int64_t> unix_ns;  // To find the number for, instead.
  bool is_raw = false;
  bool needs_index = false;
  std::size_t bytes = 0;  // About how much of the log to read.
  bool is_for_convoy = false;
};

// Nothing, a page, a time's number, or the error for the client.
using Delivery = std::variant<std::monostate, Page, Sequence, Error>;

// A thread that fills orders one at a time. It waits while a few deliveries are still in use, so that any
// number of consumers take little memory.
//
// With equal shares, a crowd would each get less than is being written, and none would ever reach the tail.
// So convoys come first, then those who need one page before they can join one, and then those nearest to the
// tail. Only every fourth turn goes to whoever has waited longest.
class Loader {
 public:
  // Part of the log, as one loader reads it.
  class Shelf {
   public:
    virtual ~Shelf() = default;
    // May throw an Error for the client.
    virtual Delivery fetch(const Order& order) = 0;
    // No order has come for some seconds.
    virtual void close() {}
  };

  // One order. Its end withdraws the order, and frees what was delivered.
  class Ticket {
   public:
    // `notify` is called from the loader's thread, and never after the ticket's end.
    Ticket(Loader& loader, const Order& order, std::function<void()> notify);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    // Null until it has come.
    Delivery* delivery() { return is_delivered_ ? &delivery_ : nullptr; }
    bool is_for(const Loader& loader) const { return &loader == &loader_; }

   private:
    friend Loader;

    // A thread has one convoy, whose consumers may all have stalled.
    bool counts() const { return !order_.is_for_convoy; }

    Loader& loader_;
    const Order order_;
    const std::function<void()> notify_;
    std::list<Ticket*>::iterator place_;  // In the line, until its turn.
    Delivery delivery_;
    std::atomic<bool> is_delivered_{false};
  };

  Loader(std::unique_ptr<Shelf> shelf, std::span<const int> cores);

 private:
  void run(const std::stop_token& stop);
  Ticket* take_next();
  Delivery fetch(const Order& order);

  const std::unique_ptr<Shelf> shelf_;
  std::mutex mutex_;  // For the next four. Never held while reading.
  std::list<Ticket*> line_;
  Ticket* served_ = nullptr;
  std::size_t deliveries_ = 0;
  std::uint64_t turns_ = 0;
  std::condition_variable_any has_work_;
  std::jthread thread_;
};

}  // namespace tidecast::feed
