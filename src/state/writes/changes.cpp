#include "writes/changes.hpp"

#include "base/error.hpp"
#include "writes/change_decoder.hpp"
#include "writes/change_encoder.hpp"

namespace tidecast::writes {
namespace {

class Gatherer {
 public:
  using Visit = std::function<void(const Write&, std::size_t end)>;
  Gatherer(Sequence first, Visit visit) : write_{.sequence = first}, visit_(std::move(visit)) {}

  Sequence next() const { return write_.sequence; }
  void on_change(const Change& change) { changes_.push_back(change); }
  void on_user(std::string_view user) { write_.user = user; }
  void on_explanation(const Explanation& explanation) { write_.explanation = explanation; }
  void on_once(const Once& once) { write_.once = once; }
  void on_write_end(std::size_t end) {
    write_.changes = changes_;
    visit_(write_, end);
    write_ = {.sequence = write_.sequence.next(), .user = write_.user};
    changes_.clear();
  }

 private:
  Write write_;
  std::vector<Change> changes_;
  Visit visit_;
};

// Also gives the offset in the body at which each write ends.
void gather(const log::Record& record, Gatherer::Visit visit) {
  Gatherer gatherer(record.header.first(), std::move(visit));
  ChangeDecoder decoder(record.body);
  while (gatherer.next() - record.header.first() < record.header.count && decoder.take_item(gatherer))
    continue;
  if (gatherer.next() - record.header.first() != record.header.count || !decoder.is_done()) {
    fail("malformed changes in the log record after write {}", record.header.previous.value);
  }
}

void append_dropped(Buffer& to, std::string_view new_user, std::optional<Once> once) {
  std::array<std::byte, 3 * kMaxKeyBytes> items{};  // Two names, and a few numbers.
  ChangeEncoder encoder(items.data());
  if (!new_user.empty()) encoder.user(new_user);
  if (once) {
    once->reason = GuardReason::dropped;
    once->skipped = 0;
    encoder.once(*once, false);
  }
  encoder.end_write();
  append(to, Bytes(items).first(encoder.end() - items.data()));
}

}  // namespace

void for_each_write(const log::Record& record, const std::function<void(const Write&)>& visit) {
  if (record.header.kind != log::RecordKind::writes) return;
  gather(record, [&](const Write& write, std::size_t) { visit(write); });
}

log::Record cut_after(const log::Record& record, Sequence last) {
  if (last >= record.header.last()) return record;
  if (last < record.header.first()) {
    fail("write {} is not in the log record that starts at {}", last.value, record.header.first().value);
  }
  if (record.header.kind != log::RecordKind::writes) {
    fail("number {} was discarded by a recovery: name {} or {}", last.value, record.header.previous.value,
         record.header.last().value);
  }
  log::Record cut = record;
  gather(record, [&](const Write& write, std::size_t end) {
    if (write.sequence == last) cut.body = record.body.first(end);
  });
  cut.header.count = last - record.header.previous;
  cut.header.size = sizeof cut.header + cut.body.size();
  return cut;
}

Buffer leave_out(const log::Record& record, const std::set<Sequence>& writes) {
  log::RecordHeader header = record.header;
  Buffer applied(sizeof header);
  std::size_t start = 0;
  std::string_view user;
  gather(record, [&](const Write& write, std::size_t end) {
    if (writes.contains(write.sequence)) {
      append_dropped(applied, write.user == user ? "" : write.user, write.once);
    } else {
      append(applied, record.body.subspan(start, end - start));
    }
    start = end;
    user = write.user;
  });
  header.size = applied.size();
  store_at(applied.data(), header);
  if (header.checksum != 0) log::seal(applied);
  return applied;
}

}  // namespace tidecast::writes
