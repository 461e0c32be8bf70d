#include "resp/known_layouts.hpp"

namespace tidecast::resp {

const KnownLayouts::Shared& KnownLayouts::take(std::optional<std::string_view> entry) {
  if (layouts::version_of(entry) != layouts_->version()) {
    layouts_ = layouts::decode(entry);
    doubt();
  }
  return layouts_;
}

// It races with the table's writer. A torn copy fails its hash, and passes for no layouts until the next
// look.
void KnownLayouts::look() {
  const table::View::Place place = table_.locate(table_.key(table::Space::user, layouts::kLayoutsKey));
  const std::byte* const value = table_.at(place.offset + place.shape.value_offset());
  if (!place) {
    take(std::nullopt);
  } else if (layouts::Version{table::peek(value)} != layouts_->version()) {
    Buffer copy(round_up(place.shape.value_size(), sizeof(table::Word)));
    table::racy_copy(copy.data(), value, copy.size());
    take(to_text(copy).substr(0, place.shape.value_size()));
  }
  is_doubted_ = false;
}

}  // namespace tidecast::resp
