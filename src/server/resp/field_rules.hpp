#pragma once

#include "layouts/declaring.hpp"
#include "layouts/record.hpp"
#include "resp/clause_reader.hpp"
#include "resp/write_tally.hpp"
#include "writes/write_encoder.hpp"

namespace tidecast::resp {

// What layouts let the clauses of a write do with a key, and where its fields lie. A refusal is kept and not
// thrown, and the results that follow it mean nothing.
class FieldRules {
 public:
  using Values = std::span<const layouts::Given>;

  // The layouts must outlast the write.
  void begin_write(const layouts::Layouts& layouts) {
    layouts_ = &layouts;
    refusal_.clear();
  }
  // The first, as an error for the client, or else empty.
  const std::string& refusal() const { return refusal_; }

  // For a guard, a sum or PATCHINT, whose `word` has that id. Returns the offset.
  [[gnu::always_inline]] std::uint32_t integer(std::string_view key, Word word, layouts::FieldId id) {
    const layouts::Layout* const layout = layouts_->of_key(key);
    const layouts::Field* const field = layout && layout->is_active ? layout->find(id) : nullptr;
    if (field && field->type == layouts::Type::integer) [[likely]]
      return field->offset;
    refuse_integer(key, word);
    return 0;
  }
  // For PATCH.
  [[gnu::always_inline]] void check_raw_patch(std::string_view key, std::uint32_t offset, std::size_t size) {
    const layouts::Layout* const layout = layouts_->of_key(key);
    if (layout ? !layout->takes_any_bytes(offset, size) : layouts::is_reserved(key)) refuse_raw(key, true);
  }
  // For PATCH with a name. Returns the offset.
  std::uint32_t raw_patch(std::string_view key, std::string_view name, std::size_t size);
  // For EQUALS with an offset. Digits must not pass for the bytes of an integer.
  void check_raw_comparison(std::string_view key, std::uint32_t offset, std::string_view bytes);
  // For PUT and DEFAULT.
  [[gnu::always_inline]] void check_raw_value(std::string_view key) {
    if (layouts_->of_key(key) || layouts::is_reserved(key)) refuse_raw(key, false);
  }
  // For PUTINT and DEFAULTINT.
  void check_lone_integer(std::string_view key);
  // What an earlier release has stored under the layouts' key must be removable.
  void check_removal(std::string_view key) {
    if (key == layouts::kLayoutsKey ? layouts_->version() != layouts::Version::none
                                    : layouts::is_drop_mark(key))
      refuse_raw(key, false);
  }
  [[gnu::cold]] void refuse_amount(std::int64_t amount);

  // For PUTFIELDS, DEFAULTFIELDS, PATCHFIELDS and EQUALS with a name. The tally has the clause and its key.
  // The encoder has room for a value beyond the limits. It is passed by value, so its caller's stays in
  // registers.
  writes::WriteEncoder add(writes::Verb verb, std::string_view key, Values fields,
                           writes::WriteEncoder encoder, WriteTally& tally);

 private:
  void attempt(auto rule);
  const layouts::Layout& active_layout(std::string_view key) const;
  [[noreturn, gnu::cold]] void refuse_inactive(std::string_view key) const;
  [[gnu::cold]] void refuse_integer(std::string_view key, Word word);
  [[gnu::cold]] void refuse_raw(std::string_view key, bool is_patch);

  const layouts::Layouts* layouts_ = nullptr;
  std::string refusal_;
};

}  // namespace tidecast::resp
