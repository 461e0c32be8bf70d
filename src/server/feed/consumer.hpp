#pragma once

#include "base/clock.hpp"
#include "feed/convoy.hpp"

namespace tidecast::feed {

struct Request {
  struct Now {};
  struct Next {};
  struct Time {
    std::int64_t unix_ns = 0;
  };

  std::variant<Cursor, Now, Next, Time> start;
  Filter filter;
  Duration wait{};
  // If the client checks its history: what it was told of a Cursor's number, as in Place.
  std::optional<std::int64_t> unix_us{};
};

// What the consumers of one client thread share.
struct Desk {
  Desk(Service& shared, std::function<void()> on_delivery, const Sorter::Limits& limits = {})
      : service(shared),
        tail(shared.source()),
        sorter(shared.source(), tail, limits),
        convoy(shared, tail, limits, on_delivery),
        notify(std::move(on_delivery)) {}

  Service& service;
  Tail tail;
  Sorter sorter;
  Convoy convoy;
  Output output;  // Lent to one consumer at a time.
  std::function<void()> notify;
};

// One connection's place in the feed, and the request that it is waiting on. It never blocks.
class Consumer {
 public:
  // Why advance() must be called again, if it must.
  enum class Step {
    reply,     // The desk's output holds the writes. Call finish() at once, or advance() later.
    turn,      // Others should be served first.
    delivery,  // The desk will be notified.
    log,       // The tail must grow, or some time pass.
    match,     // The sorter must wake it, or some time pass.
  };

  // The node as a read would find it.
  struct Moment {
    Instant now;
    std::optional<Sequence> newest;  // Empty if that would be refused,
    std::string_view reason;         // with these.
    std::uint64_t age_us = 0;
  };

  // `wake` may be called during any call of the desk's sorter or of its consumers.
  explicit Consumer(Desk& desk, std::function<void()> wake = [] {}) : desk_(desk), wake_(std::move(wake)) {
    ++desk.service.counters().consumers;
  }
  Consumer(const Consumer&) = delete;
  ~Consumer() { --desk_.service.counters().consumers; }

  bool has_request() const { return pending_.has_value(); }
  // These two throw an Error for the client, which ends the request.
  void begin(Request request, Instant now);
  // `room` is about how many bytes the reply may have.
  Step advance(const Moment& moment, std::size_t room);
  // In place of finish(), if the node lacks something else that the reply needs. Throws STALE in the end.
  void hold_back(const Moment& moment);
  // Returns the reply's cursor.
  Cursor finish();
  // Before finish(): the time of that cursor's number, if the request has asked for it.
  std::optional<std::int64_t> unix_us() const;

  // Its client will send no more, and may have gone.
  void stop_waiting() { pending_->request.wait = {}; }
  // After a request that could not be understood, so that no later one goes on as if it had not been made.
  void forget_place() { told_.reset(); }

 private:
  struct Bookmark {
    ClusterId book;
    Place place;
  };

  struct Pending {
    Request request;
    Instant began;
    Instant last_current = began;  // When the node last served reads, and had this consumer's place.
    Instant next_order = began;
    std::optional<Place> place;  // Past all that the request has scanned in vain.
    Place after_reply;
    bool is_stuck = false;   // No loader had its place.
    bool is_sorted = false;  // The sorter had it at the last try.
  };

  Step take_step(const Moment& moment);
  void give_up();
  void start_at(Sequence after);
  Step read(Instant now);
  // Empty if it needs a page of its own.
  std::optional<Step> read_shared(Instant now);
  Tail::Reach read_newest();
  Order order() const;
  // Scans the delivery, if it has come. False while a loader is still at work.
  bool collect(Instant now);
  Step decide(const Moment& moment);

  Desk& desk_;
  const std::function<void()> wake_;
  // It outlasts its request, so that the next finds its changes sorted out too.
  std::unique_ptr<Sorter::Subscription> subscription_;
  std::optional<Convoy::Rider> rider_;  // Likewise.
  std::optional<Bookmark> told_;        // What the client knows.
  std::optional<Pending> pending_;
  std::optional<Loader::Ticket> ticket_;
};

}  // namespace tidecast::feed
