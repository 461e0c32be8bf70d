#include "feed/raw_readers.hpp"

#include <algorithm>

namespace tidecast::feed {

void RawReaders::expect_fit(const RawReader& reader) const {
  if (const Format format = format_; reader.lacks(format)) {
    fail(
        "NEWFORMAT {} the log has that format, and this reader takes only {}: install the later release, and "
        "at "
        "a warm site also run `tidecast upgrade finish`",
        format, reader.format);
  }
}

RawReaders::Place RawReaders::enter(const RawReader& reader) {
  const std::lock_guard lock(mutex_);
  auto entry = std::ranges::find_if(entries_, [&](const Entry& each) {
    return each.reader.format == reader.format && each.reader.address.ip == reader.address.ip;
  });
  if (entry == entries_.end()) entry = entries_.insert(entry, {reader});
  entry->places++;
  return {&entry->reader, [this, entry](const RawReader*) {
            const std::lock_guard leaving(mutex_);
            entry->places--;
            entry->left = Clock::now();
          }};
}

RawReader RawReaders::oldest(Instant now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return oldest_;
  entries_.remove_if([&](const Entry& each) { return each.places == 0 && now > each.left + kLinger; });
  const auto found =
      std::ranges::min_element(entries_, {}, [](const Entry& each) { return each.reader.format; });
  return oldest_ = found == entries_.end() ? RawReader{} : found->reader;
}

}  // namespace tidecast::feed
