#include "resp/field_rules.hpp"

#include <bitset>

#include "base/integer.hpp"

namespace tidecast::resp {
namespace {

using layouts::Field;
using layouts::Layout;
using writes::Verb;

void check_not_reserved(std::string_view key) {
  if (key == layouts::kLayoutsKey) fail("only LAYOUT changes the key {}", layouts::kLayoutsKey);
}

// Neither a patch nor a comparison knows a value's length.
[[gnu::always_inline]] inline const Field& sized_field(const Layout& layout, std::string_view word) {
  const Field& field = field_of(layout, word);
  if (field.takes_rest())
    fail("the field {} has no size, so only PUTFIELDS can set it, and EQUALS cannot test it", field.name);
  return field;
}

}  // namespace

void FieldRules::attempt(auto rule) try {
  if (refusal_.empty()) rule();
} catch (const Error& error) {
  refusal_ = with_code(error.what());
}

const Layout& FieldRules::active_layout(std::string_view key) const {
  const Layout* const layout = layouts_->of_key(key);
  if (!layout) {
    check_not_reserved(key);
    fail("the key {} has no layout, so it has no fields or integers: declare one, as in LAYOUT limit:? INT",
         quote(key));
  }
  if (!layout->is_active) {
    fail("the layout {} is pending: wait for its LAYOUT command, or send that again if it was cut short",
         quote(layout->pattern().text()));
  }
  return *layout;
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

void FieldRules::check_raw_comparison(std::string_view key, std::uint32_t offset, std::size_t size) {
  const Layout* const layout = layouts_->of_key(key);
  if (!layout || !cuts_an_integer(*layout, offset, size)) return;
  attempt([&] {
    fail("ERR EQUALS with an offset compares bytes, and these are only part of an INT of {}: name the field",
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
  attempt([&] {
    const Layout& layout = active_layout(key);
    writes::Clause clause{.verb = verb, .key = key};
    if (verb == Verb::patch) return add_patches(clause, layout, fields, encoder, tally);
    verb == Verb::equals ? make_comparison(clause, layout, fields[0]) : make_whole(clause, layout, fields);
    tally.add_bytes(clause.bytes.size());
    encoder.add(clause);
  });
  return encoder;
}

void FieldRules::make_whole(writes::Clause& clause, const Layout& layout, Values fields) {
  clause.bytes = record_.make(layout, fields);
  if (clause.verb == Verb::set_default && layout.required < layout.fields().size())
    clause.number = std::min<std::int64_t>(std::ssize(clause.bytes), layout.fields().back().least_end());
}

void FieldRules::make_comparison(writes::Clause& clause, const Layout& layout, const layouts::Given& given) {
  const Field& field = sized_field(layout, given.name);
  clause.offset = field.offset;
  clause.bytes = record_.set(field, given.value);
  // Only zeros follow a text's first.
  if (field.type == layouts::Type::text && field.size > writes::kMaxEqualsBytes)
    clause.bytes = clause.bytes.substr(0, std::min(clause.bytes.find('\0'), clause.bytes.size()) + 1);
  WriteTally::check_equals(clause.bytes.size());
}

// Fields that follow each other in the record too are one patch.
void FieldRules::add_patches(writes::Clause patch, const Layout& layout, Values fields,
                             writes::WriteEncoder& encoder, WriteTally& tally) {
  const auto add_patch = [&] {
    tally.add_bytes(patch.bytes.size());
    encoder.add(patch);
  };
  std::bitset<Layout::kMostFields> is_given;
  for (const auto& [name, value] : fields) {
    const Field& field = sized_field(layout, name);
    auto was_given = is_given[&field - layout.fields().data()];
    if (was_given) fail("the field {} is given twice", field.name);
    was_given = true;
    const std::string_view bytes = record_.set(field, value);
    if (!patch.bytes.empty() && patch.bytes.end() == bytes.begin()) {
      patch.bytes = {patch.bytes.begin(), bytes.end()};
      continue;
    }
    if (!patch.bytes.empty()) {
      add_patch();
      tally.add_clause();
      tally.add_bytes(patch.key.size());
      ++tally.further_fields;
      patch.number = writes::kFurtherField;
    }
    patch.offset = field.offset;
    patch.bytes = bytes;
  }
  add_patch();
}

}  // namespace tidecast::resp
