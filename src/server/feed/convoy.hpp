#pragma once

#include "base/clock.hpp"
#include "feed/service.hpp"
#include "feed/sorter.hpp"

namespace tidecast::feed {

// Brings a crowd of one client thread's consumers through old log together. A pass begins at the rearmost,
// and picks up the others on its way. It reads each page once and sorts it for them all, so the crowd costs
// about one scan. Whoever a pass has missed, or dropped for being slow, goes with the next.
//
// Nobody waits for it to arrive: a consumer that it does not carry orders pages of its own.
class Convoy {
 public:
  // A consumer of some prefixes, from when the tail lacks its place until it has reached the tail.
  class Rider {
   public:
    Rider(Convoy& convoy, const Filter& filter);
    Rider(const Rider&) = delete;
    ~Rider();

   private:
    friend Convoy;

    Convoy& convoy_;
    const Sorter::Subscription subscription_;
    std::list<const Rider*>::iterator seat_;
    Sequence after_;  // Both as of its last try.
    Instant tried_;
  };

  // A loader's thread calls `notify` when a page has come.
  Convoy(Service& service, const Tail& tail, const Sorter::Limits& limits, std::function<void()> notify)
      : service_(service), sorter_(service.source(), tail, limits), notify_(std::move(notify)) {}

  // True if it has moved the place or added to the output, or will with the page that it awaits.
  bool carry(Rider& rider, Place& place, Output& output, Instant now);
  bool awaits_page() const { return ticket_.has_value(); }
  void tidy();

 private:
  void consider_new_pass(Instant now);
  void order(const Place& place);
  void collect();

  Service& service_;
  Sorter sorter_;
  const std::function<void()> notify_;
  const std::function<void()> no_wake_ = [] {};
  std::list<const Rider*> riders_;
  Order order_;
  std::optional<Loader::Ticket> ticket_;
  Position log_end_;     // When that was ordered.
  bool is_over_ = true;  // The pass has reached that, or failed.
  Instant next_pass_;
};

}  // namespace tidecast::feed
