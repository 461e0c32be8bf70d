#pragma once

#include "log/durable.hpp"

namespace tidecast::site {

// What a warm primary makes of the other site's records. Only those that use numbers cross.
class Copier {
 public:
  // `end` is that of the primary's own log, and follows it.
  explicit Copier(const log::Point& end) : end_(end) {}

  // Whether the writes from this record on may not fit. The copy then waits for a larger capacity.
  bool lacks_capacity(const log::Record& record);
  // The same for a rise whose record may lie before the copy's end.
  void need(std::uint64_t capacity) { needed_ = std::max(needed_, capacity); }
  // Zero unless it is waiting for an operator. A new site logs its first capacity by itself.
  std::uint64_t needed_capacity() const { return needed_ > end_.capacity && end_.capacity > 0 ? needed_ : 0; }
  // The kind, count and body to log in that record's place, if any. Valid until the next call. Throws an
  // Error unless the record belongs to this log's history.
  std::optional<log::Record> translate(const log::Record& record);

  // The live site's table had that hash.
  void expect(const log::Hashed& hashed) {
    if (!expected_) expected_ = hashed;
  }
  void on_logged() {
    if (expected_ && expected_->sequence == end_.sequence) compares_at_ = end_.position;
  }
  // Where the table must pause for that comparison.
  Position compares_at() const { return compares_at_; }
  void on_applied(const log::Hashed& own);
  bool differs() const { return differs_; }

 private:
  const log::Point& end_;
  std::uint64_t needed_ = 0;
  log::Site after_skip_;
  std::optional<log::Hashed> expected_;
  Position compares_at_;
  bool differs_ = false;
};

}  // namespace tidecast::site
