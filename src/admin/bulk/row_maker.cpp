#include "bulk/row_maker.hpp"

#include "bulk/text.hpp"
#include "layouts/record.hpp"

namespace tidecast::bulk {

void RowMaker::declare(std::string_view line) {
  const Layout layout = parse_declaration(line);
  first_fields_.try_emplace(layout.pattern().text(), layout.fields().size());
  // The rows need only fit, so a longer layout will do even if all its records have more fields.
  const Layout* const same = layouts_.of_pattern(layout.pattern().text());
  if (same && same->is_active && layout.is_start_of(*same)) return;
  if (add_declaration(layouts_, layout)) declared_.push_back(layout);
}

std::size_t RowMaker::least_fields(const Layout& layout) const {
  const auto first = first_fields_.find(layout.pattern().text());
  return first == first_fields_.end() ? layout.required : std::min(first->second, layout.required);
}

std::string RowMaker::lacks_layout(std::string_view subject) const {
  return fmt::format("{}: {}", subject,
                     has_asked_ ? "declare one first, with `tidecast layout declare`"
                                : "give --server, to check against that cluster's layouts");
}

const Layout& RowMaker::layout() const {
  if (!layout_)
    fail("{}", lacks_layout(fmt::format("numbers and fields need a layout, and {} has none", excerpt(key_))));
  return *layout_;
}

void RowMaker::fail_pending() const {
  fail("the layout {:?} of {} is pending: finish it with `tidecast layout declare`",
       layout_->pattern().text(), excerpt(key_));
}

void RowMaker::fail_raw() const {
  fail(
      "{} has the layout {:?}, so it takes fields and no raw bytes. Import an export of 0.8.0 or earlier "
      "before you declare its layouts",
      excerpt(key_), declaration_of(layout()));
}

const layouts::Field& RowMaker::field(std::string_view name) const {
  const layouts::Field& field = layouts::field_of(layout(), name);
  if (field.name != name) fail("{} is an offset: give the field's name, {}", excerpt(name), field.name);
  return field;
}

const layouts::Field& RowMaker::first_number() const {
  const layouts::Field& first = layout().fields().front();
  if (first.type != layouts::Type::integer || layout().required > 1)
    fail("{} has the layout {:?}, which is not one number: name its fields", excerpt(key_),
         declaration_of(layout()));
  return first;
}

void RowMaker::add(const layouts::Field& field, std::string_view bytes) {
  if (count_ == values_.size()) values_.emplace_back();
  values_[count_].first = &field;
  values_[count_++].second.assign(bytes);
}

void RowMaker::add(const layouts::Field& field, std::int64_t number) {
  const fmt::format_int digits(number);
  add(field, {digits.data(), digits.size()});
}

Row RowMaker::with_fields() {
  if (count_ < layout().required && count_ >= least_fields(layout())) {
    fail(
        "{} lacks the field {}, which the export's layout allows and this cluster's does not. If that layout "
        "has "
        "no keys here, drop it, so that the import declares its own. Otherwise give each such record the "
        "field, "
        "and add --rows",
        excerpt(key_), layout().fields()[count_].name);
  }
  given_.clear();
  for (const auto& [field, value] : std::span(values_).first(count_))
    given_.push_back({field->name, binary::Word(value)});
  return {key_, record_.make(layout(), given_), layout_};
}

}  // namespace tidecast::bulk
