#include "log/point.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "log/time_search.hpp"

namespace tidecast::log {

History History::of(Bytes entries) {
  History history;
  while (const auto start = take<EpochStart>(entries)) history.push(*start);
  return history;
}

void History::push(const EpochStart& start) {
  if (size >= length) {
    std::shift_left(starts.begin(), starts.end(), 1);
    size = length - 1;
  }
  starts[size++] = start;
}

void Eras::push(const Era& era) {
  if (size >= kMost) {
    forgotten = ended.front().last;
    std::shift_left(ended.begin(), ended.end(), 1);
    size = kMost - 1;
  }
  ended[size++] = era;
}

void note_promotion(Calendar& calendar, const Record& record) {
  const RecordHeader& header = record.header;
  if (header.kind == RecordKind::site && header.discards() &&
      load<Site>(record.body.data()).kept == header.previous)
    calendar.pass(header.last(), header.count, WallTime(Duration(header.unix_ns)));
}

void Point::advance(const Record& record) {
  const RecordHeader& header = record.header;
  const bool opens = header.kind == RecordKind::opening;
  if (header.previous_epoch != epoch || header.previous != sequence ||
      (opens ? header.epoch <= epoch : header.epoch != epoch)) {
    fail("a log record that follows write {} of epoch {} stands after write {} of epoch {}",
         header.previous.value, header.previous_epoch.value, sequence.value, epoch.value);
  }
  if (header.kind == RecordKind::writes) {
    latest_unix_ns = std::max(latest_unix_ns, header.unix_ns);
    if (lacks_older_times && vouches_for_earlier(header)) lacks_older_times = 0;
  } else if (opens) {
    const auto opening = load<Opening>(record.body.data());
    const EpochStart start{header.epoch, position, opening.tag};
    if (history.size > 0) {
      const EpochStart& ended = history.entries().back();
      reigns[primary_of(ended.tag)] = {ended, start};
    }
    history.push(start);
    if (std::exchange(roster, opening.roster) != opening.roster) {
      if (cold_start != EpochStart{}) eras.push({cold_start.tag, epoch, position});
      cold_start = start;
    }
    if (header.count > 0) site = is_restore(record) ? Site{} : site.after_skip(header.count - 1);
  } else if (header.kind == RecordKind::site) {
    site = load<Site>(record.body.data());
    note_promotion(calendar, record);
  } else if (header.kind == RecordKind::joining) {
    roster = load<Roster>(record.body.data());
  } else if (header.kind == RecordKind::capacity) {
    capacity = load<std::uint64_t>(record.body.data());
  } else if (header.kind == RecordKind::format) {
    gate = load<Gate>(record.body.data());
  }
  if (header.count > 0) numbered_unix_ns = header.unix_ns;
  position = position + header.size;
  sequence = header.last();
  epoch = header.epoch;
}

}  // namespace tidecast::log
