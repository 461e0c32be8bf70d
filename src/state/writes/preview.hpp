#pragma once

#include <vector>

#include "writes/request.hpp"

namespace tidecast::writes {

// What a server thread found in the table for a batch's keys, so that the sequencer need not look.
//
// It is the state at write `at`, which was committed. The sequencer uses it for a key only if it still holds
// every change since then, and none of them is to that key.
struct Preview {
  struct [[gnu::packed]] Key {
    static constexpr std::uint32_t kUnknown = 0xffffffff, kMissing = kUnknown - 1;

    std::uint32_t size = kUnknown;  // Of its value.
    std::int64_t number = 0;        // The int64 that the clause reads, if that lies within the value.
  };

  Sequence at;
  std::vector<Key> keys;  // One for each clause, or none at all.
};

// A batch as the sequencer sees it.
struct Requests {
  // NOLINTBEGIN(google-explicit-constructor): a preview is optional.
  Requests() = default;
  Requests(Bytes encoded) : bytes(encoded) {}
  Requests(const Buffer& encoded) : bytes(encoded) {}
  // NOLINTEND(google-explicit-constructor)
  Requests(Bytes encoded, const Preview& preview)
      : bytes(encoded), seen(preview.keys.empty() ? nullptr : preview.keys.data()), seen_at(preview.at) {}

  Bytes bytes;
  const Preview::Key* seen = nullptr;
  Sequence seen_at;
};

}  // namespace tidecast::writes
