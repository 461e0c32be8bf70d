// A label is one checksummed block that says what a file is, in which version, and holds a few fields.
#pragma once

#include "log/checksum.hpp"
#include "wal/file.hpp"

namespace tidecast::wal {

using log::checksum;

constexpr std::size_t kLabelFieldBytes = kBlock - 20;

// `magic` has eight characters.
void write_label(File& file, std::uint64_t offset, std::string_view magic, Bytes fields);

// Empty unless a whole label with this magic is there. Throws if it is of another version.
std::optional<Buffer> read_label(const File& file, std::uint64_t offset, std::string_view magic);

// Of a valid label.
std::uint32_t version_of(const File& file, std::uint64_t offset = 0);

template <Plain Fields>
Fields read_first_label(const File& file, std::string_view magic) {
  const auto label = read_label(file, 0, magic);
  if (!label) throw Damage(file.path(), "its first block is not valid");
  return load<Fields>(label->data());
}

}  // namespace tidecast::wal
