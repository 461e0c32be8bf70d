#include "client/packed.hpp"

#include <utility>

#include "base/feed_format.hpp"
#include "client/wire.hpp"

namespace tidecast::client {
namespace {

static_assert(static_cast<int>(Change::Kind::patch) == PackedChange::patch &&
              static_cast<int>(Change::Kind::remove) == PackedChange::remove);

Bytes take_bytes(Bytes& from, std::size_t size) {
  if (size > from.size()) malformed();
  return std::exchange(from, from.subspan(size)).first(size);
}

template <Plain T>
T take_header(Bytes& from) {
  return load<T>(take_bytes(from, sizeof(T)).data());
}

Change take_change(Bytes& body) {
  const auto [kind, key_size, offset, size] = take_header<PackedChange>(body);
  if (kind > PackedChange::remove || key_size > kMaxKeyBytes || std::size_t{offset} + size > kMaxValueBytes)
    malformed();
  return {static_cast<Change::Kind>(kind), offset, to_text(take_bytes(body, key_size)),
          to_text(take_bytes(body, size))};
}

}  // namespace

void Unpacked::unpack(Bytes packed, Sequence from, Cursor to) try {
  writes.clear();
  changes.clear();
  changes.reserve(packed.size() / sizeof(PackedChange));  // So that they do not move under the writes.
  while (!packed.empty()) {
    const auto write = take_header<PackedWrite>(packed);
    const std::size_t first = changes.size();
    for (Bytes body = take_bytes(packed, write.size); !body.empty();) changes.push_back(take_change(body));
    if (write.sequence <= from || write.sequence > to.sequence || changes.size() - first != write.changes)
      malformed();
    writes.push_back(
        {{write.sequence.value, to.book.value}, write.unix_us, std::span(changes).subspan(first)});
    from = write.sequence;
  }
} catch (...) {
  writes.clear();
  throw;
}

}  // namespace tidecast::client
