// What a row of either format may put under its key: raw bytes if the key has no layout, and else fields.
#pragma once

#include <map>

#include "bulk/declarations.hpp"
#include "layouts/record.hpp"

namespace tidecast::bulk {

struct Row {
  std::string_view key;
  std::string_view value;
  const Layout* layout = nullptr;  // If it has one, the value is a record of that layout.
};

// Each method throws an Error that says what is wrong with the row.
class RowMaker {
 public:
  // The cluster's, if one was asked.
  explicit RowMaker(std::optional<Layouts> known)
      : has_asked_(known.has_value()), layouts_(std::move(known).value_or(Layouts())) {}

  const Layouts& layouts() const { return layouts_; }
  void declare(std::string_view line);
  // What the input has declared so far, beyond the layouts that were known.
  const std::vector<Layout>& declared() const { return declared_; }
  // The fields that the input's own records of that layout must have. The cluster's may require more.
  std::size_t least_fields(const Layout& layout) const;
  // Why `subject` has no layout, and what to do.
  std::string lacks_layout(std::string_view subject) const;

  // Returns the key's layout, if it has one. The key must last until the row is made.
  const Layout* begin(std::string_view key) {
    key_ = key;
    count_ = 0;
    layout_ = layouts_.of_key(key);
    if (layout_ && !layout_->is_active) fail_pending();
    return layout_;
  }
  Row with_bytes(std::string_view value) const {
    if (layout_) fail_raw();
    return {key_, value};
  }
  [[noreturn]] void fail_raw() const;

  const layouts::Field& field(std::string_view name) const;
  // The one that `value_int64` stands for.
  const layouts::Field& first_number() const;
  void add(const layouts::Field& field, std::string_view bytes);
  void add(const layouts::Field& field, std::int64_t number);
  // Valid until the next begin().
  Row with_fields();

 private:
  const Layout& layout() const;
  [[noreturn]] void fail_pending() const;

  bool has_asked_;
  Layouts layouts_;
  std::vector<Layout> declared_;
  std::map<std::string, std::size_t> first_fields_;  // Of each pattern that the input has declared.
  std::string_view key_;
  const Layout* layout_ = nullptr;
  std::vector<std::pair<const layouts::Field*, std::string>> values_;  // The first `count_` are this row's.
  std::size_t count_ = 0;
  std::vector<layouts::Given> given_;
  layouts::RecordMaker record_;
};

}  // namespace tidecast::bulk
