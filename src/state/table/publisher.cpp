#include "table/publisher.hpp"

namespace tidecast::table {

void Publisher::lend(const Totals& totals) {
  require(!totals_, "a table is handed back before it is lent again");
  totals_ = totals;
}

void Publisher::reclaim() {
  totals_.reset();
  allowed_ = applied_;
}

void Publisher::set_last_discarded(Sequence last) {
  last_discarded_ = last;
  storage_.header().last_discarded.store(last.value, std::memory_order_relaxed);
}

void Publisher::serve_until(Instant deadline, Instant proven) {
  const std::int64_t deadline_ns = deadline.time_since_epoch().count();
  deadline_ns_.store(deadline_ns, std::memory_order_relaxed);
  storage_.header().proven_ns.store(proven_ns_ = proven.time_since_epoch().count(),
                                    std::memory_order_release);
  storage_.header().deadline_ns.store(deadline_ns, std::memory_order_release);
}

void Publisher::set_condition(Condition condition) {
  // A store would take the line from every reader.
  if (std::exchange(condition_, condition) != condition)
    storage_.header().condition.store(condition, std::memory_order_relaxed);
}

void Publisher::withdraw(Condition condition) {
  condition_ = condition;
  deadline_ns_ = 0;
  storage_.header().withdraw(condition);
}

bool Publisher::has_sound_header() const {
  const Header& header = storage_.header();
  const Sequence shown{header.applied};
  return storage_.has_its_fixtures() && shown >= applied_ && shown <= allowed_ &&
         header.last_discarded == last_discarded_.value && header.deadline_ns == deadline_ns_ &&
         header.book == book_.value && header.unconfirmed_ns == unconfirmed_ns_ &&
         header.hold_marker == hold_marker_ && header.condition == condition_ &&
         (header.proven_ns == proven_ns_ || deadline_ns_ == 0);
}

void Publisher::rewrite_header(Condition condition) {
  withdraw(condition);
  if (!storage_.has_its_fixtures()) {
    storage_.header().identity = storage_.fixtures.identity;
    storage_.fixtures.store_hashing(storage_.header());
  }
  set_last_discarded(last_discarded_);
  storage_.header().book.store(book_.value);
  storage_.header().unconfirmed_ns.store(unconfirmed_ns_);
  storage_.header().hold_marker = hold_marker_;
  publish(applied_);
  withdraw(condition);  // Again, for a reader that saw the first and then hashed with the old secret.
}

}  // namespace tidecast::table
