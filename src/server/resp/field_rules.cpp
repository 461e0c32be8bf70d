#include "resp/field_rules.hpp"

#include "layouts/record.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {
namespace {

using layouts::Layout;

void check_not_reserved(std::string_view key) {
  if (key == layouts::kLayoutsKey) fail("ERR only LAYOUT changes the key {}", layouts::kLayoutsKey);
}

}  // namespace

const Layout& FieldRules::active_layout(std::string_view key) {
  const Layout* const layout = layout_of(key);
  if (!layout) {
    fail("ERR {} has no layout, and so no fields: declare one, as in LAYOUT account:? limit INT exposure INT",
         quote(key));
  }
  if (!layout->is_active) {
    fail("ERR the layout {} is pending: wait for its LAYOUT command, or send that again if it was cut short",
         quote(layout->pattern().text()));
  }
  return *layout;
}

void FieldRules::refuse_integer(std::string_view key, std::string_view word) {
  fail("ERR the field {} of {} is not an INT", layouts::field_of(active_layout(key), word).name, quote(key));
}

void FieldRules::check_lone_integer(std::string_view key) {
  check_not_reserved(key);
  if (!layout_of(key)) return;  // UNDECLARED
  const Layout& layout = active_layout(key);
  if (layout.required != 1 || layout.fields()[0].type != layouts::Type::integer) {
    fail("ERR a record of the layout {} is not one INT: write it with PUTFIELDS or DEFAULTFIELDS",
         quote(layout.pattern().text()));
  }
}

void FieldRules::check_raw_value(std::string_view key) {
  check_not_reserved(key);
  if (const Layout* const layout = layout_of(key)) {
    fail("ERR {} has the layout {}, so it takes no raw bytes: write it with {}", quote(key),
         quote(layout->pattern().text()),
         layout->is_one_number() ? "PUTINT or DEFAULTINT" : "PUTFIELDS or DEFAULTFIELDS");
  }
}

void FieldRules::check_raw_patch(std::string_view key, std::uint32_t offset, std::size_t size) {
  check_not_reserved(key);
  if (const Layout* const layout = layout_of(key); layout && !layout->takes_any_bytes(offset, size)) {
    fail("ERR {} has the layout {}, so raw bytes must lie within one BYTES field: use PATCHFIELDS",
         quote(key), quote(layout->pattern().text()));
  }
}

// What an earlier release has stored under the layouts' key must be removable.
void FieldRules::check_removal(std::string_view key) const {
  if (layouts_.version() != layouts::Version::none) check_not_reserved(key);
}

const layouts::Field& FieldRules::sized_field(std::string_view key, std::string_view word) {
  const layouts::Field& field = layouts::field_of(active_layout(key), word);
  if (field.takes_rest())
    fail("ERR the field {} has no size, so only PUTFIELDS can set it, and EQUALS cannot test it", field.name);
  return field;
}

}  // namespace tidecast::resp
