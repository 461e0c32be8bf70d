#include "client/explanation.hpp"

#include <utility>

#include "base/explained_words.hpp"
#include "base/numbers.hpp"
#include "client/wire.hpp"

namespace tidecast::client {
namespace {

// What an explanation's views point to, for the value found or for its bound.
struct Side {
  Side(std::string_view reply, const explained::Names& names)
      : key(explained::find(reply, names.key)), field(explained::find(reply, names.field).value_or("")) {
    using enum FieldValue::Type;
    for (const auto& [name, its_type] :
         {std::pair{names.number, integer}, {names.text, text}, {names.bytes, bytes}}) {
      if (std::optional<std::string> word = explained::find(reply, name)) {
        type = its_type;
        data = std::move(*word);
        break;
      }
    }
    if (type != integer) return;
    const std::optional parsed = parse_whole<std::int64_t>(std::exchange(data, {}));
    if (!parsed) malformed();
    number = *parsed;
  }

  FieldValue value() const { return {type, field, number, data}; }

  std::optional<std::string> key;
  std::string field, data;
  FieldValue::Type type = FieldValue::Type::missing;
  std::int64_t number = 0;
};

struct Owned {
  explicit Owned(std::string_view reply)
      : found(reply, explained::kNames[0]), bound(reply, explained::kNames[1]) {}

  Side found, bound;
  Explanation views;
};

}  // namespace

std::shared_ptr<const Explanation> parse_explanation(std::string_view reply) {
  const auto owned = std::make_shared<Owned>(reply);
  if (!owned->found.key) return nullptr;
  owned->views = {*owned->found.key, owned->found.value(), owned->bound.key, owned->bound.value()};
  return {owned, &owned->views};
}

}  // namespace tidecast::client
