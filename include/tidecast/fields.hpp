// The named fields of keys that have a layout. See Client::declare().
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace tidecast {
namespace layouts {
class Layout;
}

// What to read. A layout that is one number calls it "value".
struct Field {
  std::string_view key;
  std::string_view name = "value";
};

// What one field holds.
struct FieldValue {
  enum class Type : std::uint8_t {
    missing,  // The key does not exist, or its record is older than the field.
    integer,
    text,  // UTF-8, without its padding.
    bytes,
    part,  // Only of a patch: `data` replaces the bytes at offset `number` of the field.
  };

  Type type = Type::missing;
  std::string_view name;
  std::int64_t number = 0;
  std::string_view data;

  explicit operator bool() const { return type != Type::missing; }
  // Each throws std::invalid_argument unless the field has that type, so a missing limit is never 0.
  std::int64_t integer() const { return checked(Type::integer).number; }
  std::string_view text() const { return checked(Type::text).data; }
  std::string_view bytes() const { return checked(Type::bytes).data; }

 private:
  const FieldValue& checked(Type wanted) const {
    if (type != wanted) reject(wanted);
    return *this;
  }
  [[noreturn]] void reject(Type wanted) const;
};

// A key's value, seen through its layout. It is a view, which lasts as long as the result that it came with.
class Record {
 public:
  Record() = default;
  Record(const layouts::Layout* layout, std::optional<std::string_view> value)
      : layout_(layout), bytes_(value) {}
  // The fields that the patch leaves alone are missing.
  static Record of_patch(const layouts::Layout* layout, std::uint32_t offset, std::string_view bytes);

  bool has_layout() const { return layout_ != nullptr; }
  // How many fields the layout has, or 0 if there is none.
  std::size_t size() const;
  // In the layout's order. Throws std::out_of_range.
  FieldValue at(std::size_t place) const;
  // Throws std::invalid_argument if no such field is declared.
  FieldValue operator[](std::string_view name) const;

 private:
  const layouts::Layout* layout_ = nullptr;
  std::optional<std::string_view> bytes_;
  std::optional<std::uint32_t> patched_at_;
};

}  // namespace tidecast
