#pragma once

#include <functional>

#include "base/prefix_map.hpp"
#include "feed/tail.hpp"

namespace tidecast::feed {

// Sorts the newest changes by the prefixes that one client thread's consumers want. It decodes the log once,
// and copies each wanted change once. So a consumer pays only for its own changes, and the cursors of quiet
// prefixes all move when the sorter's end does. It works only while some consumer is asking.
//
// It decides nothing about a cursor. It serves only places that a scan has made sure of, and if the log gives
// it any trouble it stops, and leaves each consumer to meet that trouble in a scan of its own.
//
// Invariant: while it runs, each topic lists all the changes under its prefix from `since` to the end.
class Sorter {
  struct Topic;

 public:
  // Its filter's prefixes are sorted out for as long as it lasts.
  class Subscription {
   public:
    Subscription(Sorter& sorter, const Filter& filter, const std::function<void()>& wake);
    Subscription(const Subscription&) = delete;
    ~Subscription();

    const Filter& filter() const { return filter_; }
    // After a take() that has reached the end. `wake` will be called once, when another may give more.
    void sleep();

   private:
    friend Sorter;

    Sorter& sorter_;
    const Filter filter_;
    const std::function<void()>& wake_;
    std::vector<Topic*> topics_;
    bool is_asleep_ = false;
  };

  struct Limits {
    std::size_t segment_bytes = 1 << 20;
    // Its memory is the first of these, and the second for each topic, up to the third. At the highest rates,
    // if every change is wanted, that is from 30 to 250 ms of the log.
    std::size_t least_bytes = 8 << 20, bytes_per_topic = 64 << 10, most_bytes = 64 << 20;
  };

  // It sorts as far as the tail has looked.
  Sorter(const Source& source, const Tail& tail, const Limits& limits)
      : source_(source), tail_(tail), limits_(limits) {}

  // Unless it is running, it starts from there.
  void offer_start(const Spot& spot);
  bool lags() const { return end_ && end_->position < tail_.ends().sound; }
  // Sorts a turn's worth of the log.
  void catch_up();
  // As Tail::scan(). If that place is lacking, it changes neither that nor the output.
  Tail::Reach take(Subscription& subscription, Place& place, Output& output);
  // Frees the changes, unless one was added since the last call.
  void tidy();

  // The parts of those, for a convoy, which brings its own pages.
  const std::optional<Spot>& end() const { return end_; }
  // Stops, unless the page begins at the end and is sound.
  void extend(const Page& page);
  bool has_all_after(const Subscription& subscription, Sequence write) const;
  // For a place that is sure, is not past the end, and after which it has all.
  void give(const Subscription& subscription, Place& place, Output& output) const;
  void stop();

 private:
  class Handler;

  // A change under some prefix.
  struct Hit {
    Sequence write;
    std::uint64_t address = 0;  // Its segment's number, and its offset there. Later changes have higher ones.
  };

  struct Topic {
    void wake();

    std::deque<Hit> hits;
    Sequence since;
    std::vector<Subscription*> subscriptions;
    bool has_sleeper = false;  // Perhaps.
  };

  // Changes, each with its time, its key and its bytes.
  struct Segment {
    Output changes;
    std::size_t memory = 0;  // With that of their hits.
  };

  void sort(const Page& page);
  void add(Sequence write, std::int64_t unix_us, const writes::Change& change);
  std::uint64_t keep(std::int64_t unix_us, const writes::Change& change);
  void drop_oldest(std::size_t segments);

  const Source& source_;
  const Tail& tail_;
  const Limits limits_;
  PrefixMap<Topic> topics_;
  std::size_t topic_count_ = 0;
  std::optional<Spot> end_;  // While it runs.
  std::deque<Segment> segments_;
  std::uint64_t first_segment_ = 0;  // Its number.
  Output spare_;                     // So that a steady flow takes no fresh pages.
  std::size_t memory_ = 0;
  bool has_grown_ = false;
};

}  // namespace tidecast::feed
