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

// Its waits are short, and signal handlers run between them, so a handler may use it too.
template <class Feed>
class SharedFeed {
 public:
  explicit SharedFeed(Feed feed) : cursor_(feed.sequence()), feed_(share(std::move(feed))) { turns_.claim(); }

  static Class<SharedFeed> define() {
    Class<SharedFeed> defined;
    return defined.template def<&SharedFeed::next>("next(timeout)")
        .template def<&SharedFeed::sequence>("sequence()")
        .template def<&SharedFeed::is_open>("is_open()")
        .template def<&SharedFeed::close>("close()");
  }

  // None once it is closed, too.
  std::optional<Ref> next(std::chrono::microseconds timeout) {
    return in_slices(timeout, [&](std::chrono::microseconds most) -> std::optional<Ref> {
      const Turns::Turn turn(turns_);
      const std::shared_ptr<Feed> feed = feed_;
      if (!feed) return Ref::to(Py_None);
      const auto event = [&] {
        const Unlocked unlocked;
        return feed->next(most);
      }();
      cursor_ = feed->sequence();
      return event ? std::optional(to_python(*event)) : std::nullopt;
    });
  }

  SequenceNumber sequence() { return cursor_; }
  bool is_open() { return feed_ != nullptr; }
  void close() { const auto ended = std::exchange(feed_, nullptr); }

  Ref mirror() { return wrap(open()->mirror().session()); }

  Ref contents(std::uint64_t page) {
    const Turns::Turn turn(turns_);
    const std::shared_ptr<Feed> feed = open();
    const Contents items = feed->contents(page);
    return tuple_of(items.values, items.cursor, items.sequence);
  }

 private:
  std::shared_ptr<Feed> open() const {
    if (!feed_) raise(PyExc_ValueError, "the feed is closed");
    return feed_;
  }

  Turns turns_;
  SequenceNumber cursor_;  // Other threads may ask for it during a call.
  std::shared_ptr<Feed> feed_;
};

}  // namespace

Ref wrap(Mirror mirror) { return Object<SharedMirror>::make(std::move(mirror)); }
Ref wrap(ChangeFeed feed) { return Object<SharedFeed<ChangeFeed>>::make(std::move(feed)); }
Ref wrap(ValueFeed feed) { return Object<SharedFeed<ValueFeed>>::make(std::move(feed)); }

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
