#include "resp/field_rules.hpp"

#include <bitset>

#include "base/integer.hpp"

namespace tidecast::resp {
namespace {

using layouts::Field;
using layouts::Layout;
using writes::Verb;
using writes::WriteEncoder;

void check_not_reserved(std::string_view key) {
  if (layouts::is_reserved(key)) fail("only LAYOUT changes the key {}", quote(key));
}

// Neither a patch nor a comparison knows a value's length.
[[gnu::always_inline]] inline const Field& sized_field(const Layout& layout, std::string_view word) {
  const Field& field = field_of(layout, word);
  if (field.takes_rest())
    fail("the field {} has no size, so only PUTFIELDS can set it, and EQUALS cannot test it", field.name);
  return field;
}

// These three make a clause's bytes where they belong.
[[gnu::always_inline]] inline void add_whole(Verb verb, std::string_view key, const Layout& layout,
                                             FieldRules::Values fields, WriteEncoder& encoder,
                                             WriteTally& tally) {
  encoder.add({.verb = verb, .key = key});
  const std::size_t size = make_record(layout, fields, encoder.end());
  tally.add_bytes(size);
  encoder.extend(size);
  if (verb == Verb::set_default && layout.required < layout.fields().size()) {
    store_at<std::int64_t>(encoder.last() + offsetof(writes::ClauseHead, number),
                           std::min<std::size_t>(size, layout.fields().back().least_end()));
  }
}

[[gnu::always_inline]] inline void add_comparison(std::string_view key, const Layout& layout,
                                                  const layouts::Given& given, WriteEncoder& encoder,
                                                  WriteTally& tally) {
  const Field& field = sized_field(layout, given.name);
  encoder.add({.verb = Verb::equals, .key = key, .offset = field.offset});
  std::size_t size = store(field, given.value, encoder.end());
  // Only zeros follow a text's first, so that one ends the comparison.
  const bool is_long_text = field.type == layouts::Type::text && size > writes::kMaxEqualsBytes;
  if (is_long_text) size = std::min(to_text({encoder.end(), size}).find('\0'), size);
  WriteTally::check_equals(size);
  if (is_long_text) ++size;
  tally.add_bytes(size);
  encoder.extend(size);
}

// Fields that follow each other in the record too are one patch.
[[gnu::always_inline]] inline void add_patches(std::string_view key, const Layout& layout,
                                               FieldRules::Values fields, WriteEncoder& encoder,
                                               WriteTally& tally) {
  std::bitset<Layout::kMostFields> is_given;
  const Field* last = nullptr;
  for (const auto& [name, value] : fields) {
    const Field& field = sized_field(layout, name);
    auto was_given = is_given[&field - layout.fields().data()];
    if (was_given) fail("the field {} is given twice", field.name);
    was_given = true;
    if (!last || &field != last + 1) {
      if (last) {
        tally.add_clause();
        tally.add_bytes(key.size());
        ++tally.further_fields;
      }
      encoder.add({.verb = Verb::patch,
                   .key = key,
                   .offset = field.offset,
                   .number = last ? writes::kFurtherField : 0});
    }
    const std::size_t size = store(field, value, encoder.end());
    tally.add_bytes(size);
    encoder.extend(size);
    last = &field;
  }
}

}  // namespace

[[gnu::always_inline]] inline void FieldRules::attempt(auto rule) try {
  if (refusal_.empty()) rule();
} catch (const Error& error) {
  refusal_ = with_code(error.what());
}

[[gnu::always_inline]] inline const Layout& FieldRules::active_layout(std::string_view key) const {
  const Layout* const layout = layouts_->of_key(key);
  if (!layout || !layout->is_active) refuse_inactive(key);
  return *layout;
}

void FieldRules::refuse_inactive(std::string_view key) const {
  if (const Layout* const layout = layouts_->of_key(key)) {
    fail("the layout {} is pending: wait for its LAYOUT command, or send that again if it was cut short",
         quote(layout->pattern().text()));
  }
  check_not_reserved(key);
  fail("the key {} has no layout, so it has no fields or integers: declare one, as in LAYOUT limit:? INT",
       quote(key));
}

void FieldRules::refuse_integer(std::string_view key, Word word) {
  attempt([&] {
    Word::Digits digits;
    fail("the field {} of {} is not an INT", field_of(active_layout(key), word.text(digits)).name,
         quote(key));
  });
}

void FieldRules::refuse_raw(std::string_view key, bool is_patch) {
  attempt([&] {
    check_not_reserved(key);
    const Layout& layout = *layouts_->of_key(key);
    fail("the key {} has the layout {}, so {}", quote(key), quote(layout.pattern().text()),
         is_patch                 ? "raw bytes must lie within one BYTES field: use PATCHFIELDS"
         : layout.is_one_number() ? "it takes no raw bytes: use PUTINT or DEFAULTINT"
                                  : "it takes no raw bytes: use PUTFIELDS or DEFAULTFIELDS");
  });
}

void FieldRules::refuse_amount(std::int64_t amount) {
  attempt([&] { fail("an integer must be from {} to {}, not {}", -kMaxInteger, kMaxInteger, amount); });
}

std::uint32_t FieldRules::raw_patch(std::string_view key, std::string_view name, std::size_t size) {
  std::uint32_t offset = 0;
  attempt([&] { offset = field_of(active_layout(key), name).offset; });
  check_raw_patch(key, offset, size);
  return offset;
}

void FieldRules::check_raw_comparison(std::string_view key, std::uint32_t offset, std::string_view bytes) {
  const Layout* const layout = layouts_->of_key(key);
  if (!layout || !misreads_an_integer(*layout, offset, bytes)) return;
  attempt([&] {
    fail(
        "ERR EQUALS with an offset compares bytes, and these are only part of an INT of {}, or no integer: "
        "name the field",
        quote(key));
  });
}

void FieldRules::check_lone_integer(std::string_view key) {
  attempt([&] {
    const Layout& layout = active_layout(key);
    if (layout.required != 1 || layout.fields()[0].type != layouts::Type::integer) {
      fail("a record of the layout {} is not one INT: write it with PUTFIELDS or DEFAULTFIELDS",
           quote(layout.pattern().text()));
    }
  });
}

writes::WriteEncoder FieldRules::add(Verb verb, std::string_view key, Values fields,
                                     writes::WriteEncoder encoder, WriteTally& tally) {
  attempt([&]() __attribute__((always_inline)) {
    const Layout& layout = active_layout(key);
    if (verb == Verb::patch) return add_patches(key, layout, fields, encoder, tally);
    if (verb == Verb::equals) return add_comparison(key, layout, fields[0], encoder, tally);
    add_whole(verb, key, layout, fields, encoder, tally);
  });
  return encoder;
}

}  // namespace tidecast::resp
