#pragma once

#include "base/short_bytes.hpp"
#include "layouts/layouts.hpp"

namespace tidecast::resp {

// What layouts let the clauses of one write do with a key, and where its fields lie. Each call throws an
// Error for the client if they refuse. A `word` is a field's name or its offset.
class FieldRules {
 public:
  explicit FieldRules(const layouts::Layouts& layouts) : layouts_(layouts) {}

  // For a guard, a sum or PATCHINT. Returns the offset.
  [[gnu::always_inline]] std::uint32_t integer(std::string_view key, std::string_view word) {
    const layouts::Layout* const layout = layout_of(key);
    const layouts::Field* const field = layout && layout->is_active ? layout->find(word) : nullptr;
    if (!field || field->type != layouts::Type::integer) [[unlikely]]
      refuse_integer(key, word);
    return field->offset;
  }
  // For PUTINT and DEFAULTINT.
  void check_lone_integer(std::string_view key);
  // For PUT and DEFAULT.
  void check_raw_value(std::string_view key);
  // For PATCH.
  void check_raw_patch(std::string_view key, std::uint32_t offset, std::size_t size);
  void check_removal(std::string_view key) const;
  // For PATCHFIELDS and EQUALS, which cannot change or compare a value's length.
  const layouts::Field& sized_field(std::string_view key, std::string_view word);
  const layouts::Layout& active_layout(std::string_view key);

  // Clauses tend to repeat the key of the one before.
  [[gnu::always_inline]] const layouts::Layout* layout_of(std::string_view key) {
    if (!last_layout_ || !equal_short(key, last_key_)) {
      last_layout_ = layouts_.of_key(key);
      last_key_ = key;
    }
    return last_layout_;
  }

 private:
  [[noreturn]] void refuse_integer(std::string_view key, std::string_view word);

  const layouts::Layouts& layouts_;
  std::string_view last_key_;
  const layouts::Layout* last_layout_ = nullptr;
};

}  // namespace tidecast::resp
