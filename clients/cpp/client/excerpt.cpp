#include "client/excerpt.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/error.hpp"
#include "base/feed_format.hpp"

namespace tidecast::client {

Sequence load_excerpt(const Source& source, const OnChange& take) {
  Buffer room(kMaxKeyBytes + kMaxValueBytes);
  std::uint64_t checksum = 0;
  for (ExcerptStep step;;) {
    source(std::as_writable_bytes(std::span(&step, 1)));
    if (step.kind == ExcerptStep::kIdle) {
      if (step.number != 0 && step.number != checksum)
        fail("some of its keys were lost, repeated or changed");
      continue;
    }
    if (step.kind == ExcerptStep::kEnd && step.number <= kMaxSequence) return {step.number};
    if (step.kind > PackedChange::remove || step.key_size > kMaxKeyBytes || step.size > kMaxValueBytes ||
        step.number > kMaxValueBytes) {
      fail("its keys and values are malformed");
    }
    const MutableBytes both = std::span(room).first(step.key_size + step.size);
    source(both);
    checksum =
        XXH3_64bits_withSeed(both.data(), both.size(), XXH3_64bits_withSeed(&step, sizeof step, checksum));
    const Change change{static_cast<Change::Kind>(step.kind), static_cast<std::uint32_t>(step.number),
                        to_text(both.first(step.key_size)), to_text(both.subspan(step.key_size))};
    take(change);
  }
}

void append_step(Buffer& steps, const Change& change) {
  ExcerptStep::append(steps, static_cast<std::uint16_t>(change.kind), change.key, change.offset,
                      to_bytes(change.bytes));
}

void append_end(Buffer& steps, Sequence end) { ExcerptStep::append(steps, ExcerptStep::kEnd, {}, end.value); }

}  // namespace tidecast::client
