// What a table's writer tells its readers, and how it keeps that header sound.
#include "table/table.hpp"

namespace tidecast::table {

void Table::serve_until(Instant deadline, Instant proven) {
  if (!has_its_fixtures() || (!is_ahead() && damaged_)) return;
  const std::int64_t deadline_ns = deadline.time_since_epoch().count();
  publication_.deadline_ns.store(deadline_ns, std::memory_order_relaxed);
  memory_.header().proven_ns.store(proven.time_since_epoch().count(), std::memory_order_relaxed);
  memory_.header().deadline_ns.store(deadline_ns, std::memory_order_release);
}

void Table::set_condition(Condition condition) {
  // A store would take the line from every reader.
  if (std::exchange(publication_.condition, condition) != condition)
    memory_.header().condition.store(condition, std::memory_order_relaxed);
}

void Table::withdraw(Condition condition) {
  publication_.condition = condition;
  publication_.deadline_ns = 0;
  memory_.header().withdraw(condition);
}

bool Table::has_sound_header() const {
  return has_its_fixtures() && publication_.agrees_with(view_.header());
}

// Of a table that has published all its writes, and so needs no marks.
void Table::rewrite_header(Condition condition) {
  withdraw(condition);
  Header& header = memory_.header();
  if (!has_its_fixtures()) {
    header.identity = fixtures_.identity;
    fixtures_.store_hashing(header);
  }
  header.last_discarded.store(publication_.last_discarded.value, std::memory_order_relaxed);
  publish(applied());
  end_writes({});
  lower_marks();
  withdraw(condition);  // Again, for a reader that saw the first and then hashed with the old secret.
}

// Or readers would wait for writes that may never come.
void Table::lower_marks() {
  marks_.highest = applied();
  const auto lower = [&](Mark& mark) {
    if (mark > applied().value) mark.store(applied().value);
  };
  std::ranges::for_each(memory_.header().stripes, lower);
  lower(memory_.header().compacted);
}

}  // namespace tidecast::table
