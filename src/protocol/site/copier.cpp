#include "site/copier.hpp"

#include "base/error.hpp"

namespace tidecast::site {

using log::RecordKind;

bool Copier::lacks_capacity(const log::Record& record) {
  if (record.header.kind == RecordKind::capacity) {
    needed_ = load<std::uint64_t>(record.body.data());
  } else if (record.header.kind == RecordKind::site) {
    needed_ = load<log::Site>(record.body.data()).capacity;
  }
  return needed_ > end_.capacity;
}

std::optional<log::Record> Copier::translate(const log::Record& record) {
  const log::RecordHeader& header = record.header;
  if (header.count == 0 || header.last() <= end_.sequence) return std::nullopt;
  if (header.previous != end_.sequence) {
    fail("the other site's log goes on from write {}, and this copy ends at {}", header.previous.value,
         end_.sequence.value);
  }
  if (log::is_restore(record) ||
      (header.kind == RecordKind::site && load<log::Site>(record.body.data()).book != end_.site.book))
    fail("the other site's log is of another book after write {}", header.previous.value);
  if (header.kind != RecordKind::opening) return record;
  after_skip_ = end_.site.after_skip(header.count - 1);
  return log::Record{{.kind = RecordKind::site, .count = header.count}, bytes_of(after_skip_)};
}

void Copier::on_applied(const log::Hashed& own) {
  if (!expected_ || own.sequence < expected_->sequence) return;
  if (own.sequence == expected_->sequence) differs_ = own.hash != expected_->hash;
  expected_.reset();
}

}  // namespace tidecast::site
