#include "reads.hpp"
#include "turns.hpp"

namespace tidecast::python {
namespace {

class SharedMirror : public Reads<Mirror> {
 public:
  explicit SharedMirror(Mirror mirror)
      : Reads("mirror", PyExc_ValueError, [first = share(std::move(mirror))] { return first->session(); }) {}

  void save() {
    const Loan loan(*this);
    wait_for([&] { loan.source->save(); });
  }

  Ref trouble() { return to_text(Loan(*this).source->trouble()); }
};

// It waits in short turns, and signal handlers run between those, so a handler may use it too.
template <class Feed>
class SharedFeed {
 public:
  SharedFeed(Feed feed, bool has_records)
      : has_records_(has_records), cursor_(feed.sequence()), feed_(share(std::move(feed))) {
    turns_.claim();
  }

  static Class<SharedFeed> define() {
    Class<SharedFeed> defined;
    return defined.template def<&SharedFeed::next>("next(timeout, into)")
        .template def<&SharedFeed::sequence>("sequence()")
        .template def<&SharedFeed::is_open>("is_open()")
        .template def<&SharedFeed::close>("close()");
  }

  // None once it is closed, too.
  std::optional<Ref> next(std::chrono::microseconds timeout, Into into) {
    return in_slices(timeout, [&](std::chrono::microseconds most) -> std::optional<Ref> {
      const Turns::Hold turn(turns_);
      const std::shared_ptr<Feed> feed = feed_;
      if (!feed) return Ref::to(Py_None);
      if (!untaken_) {
        const Unlocked unlocked;
        untaken_ = feed->next(most);
      }
      records_.clear();
      if (untaken_ && has_records_) {
        turn.wait([&] {
          for (const auto& item : untaken_->changes) add_records(*feed, item);
        });
      }
      std::optional<Ref> event;
      if (untaken_) event.emplace(into.give(to_python(*untaken_, records_)));
      untaken_.reset();
      cursor_ = feed->sequence();
      return event;
    });
  }

  SequenceNumber sequence() { return cursor_; }
  bool is_open() { return feed_ != nullptr; }
  void close() { const auto ended = std::exchange(feed_, nullptr); }

  Ref mirror() { return wrap(open()->mirror().session()); }

  Ref contents(std::uint64_t page) {
    const Turns::Hold turn(turns_);
    const std::shared_ptr<Feed> feed = open();
    const Contents items = feed->contents(page);
    const auto pair = [&](std::size_t at) {
      const auto key = *items.values[2 * at], value = *items.values[2 * at + 1];
      return tuple_of(key, to_python(has_records_ ? feed->record(key, value) : Record(), value));
    };
    return tuple_of(list_of(items.values.size() / 2, pair), items.cursor, items.sequence);
  }

 private:
  std::shared_ptr<Feed> open() const {
    if (!feed_) raise(PyExc_ValueError, "the feed is closed");
    return feed_;
  }

  void add_records(ChangeFeed& feed, const Change& change) { records_.push_back(feed.record(change)); }
  void add_records(ValueFeed& feed, const Update& update) {
    records_.insert(records_.end(),
                    {feed.record(update.key, update.before), feed.record(update.key, update.after)});
  }

  const bool has_records_;
  Turns turns_;
  decltype(std::declval<Feed>().next()) untaken_;  // While its records cannot be had.
  std::vector<Record> records_;
  SequenceNumber cursor_;  // Other threads may ask for it during a call.
  std::shared_ptr<Feed> feed_;
};

}  // namespace

Ref wrap(Mirror mirror) { return Object<SharedMirror>::make(std::move(mirror)); }
Ref wrap(ChangeFeed feed, bool has_records) {
  return Object<SharedFeed<ChangeFeed>>::make(std::move(feed), has_records);
}
Ref wrap(ValueFeed feed, bool has_records) {
  return Object<SharedFeed<ValueFeed>>::make(std::move(feed), has_records);
}

void add_feeds(PyObject* module) {
  SharedMirror::define<SharedMirror>()
      .def<&SharedMirror::save>("save()")
      .def<&SharedMirror::trouble>("trouble()")
      .def<&SharedMirror::close>("close()")
      .add_to(module, "tidecast._core.Mirror");
  SharedFeed<ChangeFeed>::define().add_to(module, "tidecast._core.ChangeFeed");
  SharedFeed<ValueFeed>::define()
      .def<&SharedFeed<ValueFeed>::mirror>("mirror()")
      .def<&SharedFeed<ValueFeed>::contents>("contents(page)")
      .add_to(module, "tidecast._core.ValueFeed");
}

}  // namespace tidecast::python
