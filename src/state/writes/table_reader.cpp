#include "writes/table_reader.hpp"

#include <immintrin.h>

#include "base/error.hpp"

namespace tidecast::writes {

// The writer publishes about once a microsecond, unless it has met damage. Then the primary steps down.
void TableReader::await_writer() {
  const Sequence before = applied_;
  while ((applied_ = published()) == before) {
    if (interrupt.load(std::memory_order_relaxed)) throw Interrupted{};
    _mm_pause();
  }
}

std::int64_t TableReader::find_number(const table::Key& key, std::uint32_t offset) {
  for (;; await_writer()) {
    const table::View::Place place = view_.locate(key);
    const bool is_within = offset < place.shape.value_size();
    const std::int64_t number = is_within ? peek_number(value_of(place) + offset) : 0;
    if (!is_unchanged(key, place.offset)) continue;
    require(is_within, "a key whose pending changes are all patches is in the table");
    return number;
  }
}

std::optional<table::Entry> TableReader::copy(const table::BareKey& bare) {
  const table::Key key = view_.key(bare);
  for (;; await_writer()) {
    const table::View::Place place = view_.locate(key);
    const std::size_t size = round_up(place.shape.value_size(), table::kBlock);
    if (copy_.size() < size) copy_.resize(size);
    if (size != 0) table::racy_copy(copy_.data(), value_of(place), size);
    const Sequence written{place ? table::peek(view_.at(place.offset)) : 0};
    if (!is_unchanged(key, place.offset)) continue;
    if (!place) return std::nullopt;
    return table::Entry{{copy_.data(), place.shape.value_size()}, written};
  }
}

}  // namespace tidecast::writes
