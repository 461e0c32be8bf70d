#include "client/change_names.hpp"

#include <thread>

#include "base/interruptible.hpp"
#include "client/numbers_read.hpp"
#include "table/import_marker.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kBetweenTries = 20ms;

bool is_own(const Change& change) {
  return change.key == table::kImportKey || change.key == layouts::kLayoutsKey;
}

}  // namespace

Event<Change> ChangeNames::take(const Event<Change>& write) {
  std::span<const Change> changes = write.changes;
  if (std::ranges::any_of(changes, is_own)) [[unlikely]] {
    for (const Change& change : changes) {
      if (change.key == layouts::kLayoutsKey)
        news_ = {change.kind == Change::Kind::put, std::string(change.bytes)};
    }
    const auto is_shown = [&](const Change& change) { return prefixes_.cover(change.key); };
    if (std::ranges::none_of(changes, is_shown)) return {};
    shown_.clear();
    std::ranges::copy_if(changes, std::back_inserter(shown_), is_shown);
    changes = shown_;
  }
  write_ = write.sequence;
  if (news_ || read_at_) [[unlikely]]
    catch_up();
  return {write.sequence, write.unix_us, changes};
}

void ChangeNames::catch_up() {
  if (const std::optional<News> news = std::exchange(news_, std::nullopt)) {
    is_current_ = news->is_whole;
    if (is_current_) fields_.take(news->entry);
    read_at_.reset();
  } else if (read_at_ && write_.value >= *read_at_) {
    is_current_ = vouches(write_.value, *read_at_);
    read_at_.reset();
  }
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
  read_at_ = last.sequence.value;
}

Record ChangeNames::record(const Change& change) {
  if (!is_current_) fetch();
  return layouts::record_of(fields_.layouts(), write_.value, change);
}

}  // namespace tidecast::client
