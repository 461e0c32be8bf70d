#pragma once

#include "layouts/layout.hpp"

namespace tidecast::bulk {

// A whole record, or the part of one that a patch sets.
struct Piece {
  std::string_view bytes;
  std::optional<std::uint32_t> offset{};  // Of a patch.

  // Empty unless it holds all of that field. A patch does not show where a field with no size ends.
  std::optional<layouts::Value> value_of(const layouts::Field& field) const {
    if (!offset) return field.in_record(bytes);
    if (field.takes_rest() || field.offset < *offset || field.offset - *offset > bytes.size())
      return std::nullopt;
    return field.in_range(bytes.substr(field.offset - *offset, field.size));
  }

  // What a patch sets of a field that it does not wholly hold, and where in the field that begins.
  std::pair<std::string_view, std::uint64_t> part_of(const layouts::Field& field) const {
    if (!offset || value_of(field)) return {};
    const std::uint64_t start = std::max(*offset, field.offset);
    const std::uint64_t end = std::min(*offset + bytes.size(), std::uint64_t{field.offset} + field.size);
    if (start >= end) return {};
    return {bytes.substr(start - *offset, end - start), start - field.offset};
  }
};

}  // namespace tidecast::bulk
