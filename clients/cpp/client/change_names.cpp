#include "client/change_names.hpp"

#include <thread>

#include "base/interruptible.hpp"
#include "table/import_marker.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kBetweenTries = 20ms;

bool is_own(const Change& change) {
  return change.key == table::kImportKey || change.key == layouts::kLayoutsKey;
}

}  // namespace

Event<Change> ChangeNames::take(const Event<Change>& write) {
  write_ = write.sequence;
  if (std::ranges::none_of(write.changes, is_own)) [[likely]]
    return write;
  shown_.clear();
  for (const Change& change : write.changes) {
    if (change.key == layouts::kLayoutsKey) {
      is_current_ = change.kind == Change::Kind::put;
      if (is_current_) fields_.take(change.bytes);
    }
    if (prefixes_.cover(change.key)) shown_.push_back(change);
  }
  return {write.sequence, write.unix_us, shown_};
}

// Apart from the client's own reads, whose refusals are for the program.
void ChangeNames::fetch() {
  Replicas::Scratch scratch;
  Reading last;
  const auto read = [&](std::span<const Query> one) {
    last = origin_.replicas->read_ranges_after(scratch, {one.front().after, {}}, one.front().ranges);
    return std::span(&last, 1);
  };
  for (const Instant deadline = Clock::now() + origin_.timeout; !fields_.refresh(write_, read);) {
    if (is_lost_number(last)) {
      throw tidecast::FeedBroken(
          last.refusal == Refusal::discarded ? "discarded" : "gone",
          fmt::format("no node can give the layouts of write {}: {}", write_.text(), last.reason));
    }
    if (Clock::now() >= deadline)
      throw Unavailable(fmt::format("no node gives the layouts: {}", last.reason));
    Interruptible::check();
    std::this_thread::sleep_for(kBetweenTries);
  }
  is_current_ = true;
}

Record ChangeNames::record(const Change& change) {
  if (!is_current_) fetch();
  return layouts::record_of(fields_.layouts(), write_.value, change);
}

}  // namespace tidecast::client
