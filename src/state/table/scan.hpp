#pragma once

#include <functional>

#include "table/storage.hpp"

namespace tidecast::table {

// Any thread, while the writer runs. Covers about `bytes` of the table, starting at `cursor` (0 at first),
// and returns the next cursor, or nothing at the end. Each entry is whole, and as it was at some moment of
// this call. A key that is present from the first call to the last, and that no put() shrinks, is visited
// at least once, and exactly once if nothing changes. Discarded spans come as an entry in Space::system,
// and put() takes them back. Throws on damage, or if the table is cleared or rewound during the call.
// Unless it `waits` for a change to end, an entry that fails its check is damaged.
// With a sieve, it passes over the keys that this rejects. It verifies those keys, but not their values.
using Visitor = std::function<void(const BareKey&, const Entry&)>;
using Sieve = std::function<bool(const BareKey&)>;
std::optional<std::uint64_t> scan(const Storage& storage, std::uint64_t cursor, std::size_t bytes, bool waits,
                                  const Visitor& visit, const Sieve& is_wanted);

// On a primary, a scan meets writes that are not committed. This tells when they are. Make it before the
// scan's first call.
class Exposure {
 public:
  // They never will be, or the scan may have missed a key.
  struct Rewound : Error {
    using Error::Error;
  };

  explicit Exposure(const Storage& storage) : storage_(storage), upheavals_(storage.upheavals) {}

  // After each call of scan().
  void on_scanned();
  // Whether the table has published every write that those calls may have met. Throws Rewound, or an Error if
  // they may have met an entry that no write has made.
  bool is_published() const;

 private:
  const Storage& storage_;
  std::uint64_t upheavals_;
  std::uint64_t begun_ = 0;
};

}  // namespace tidecast::table
