#include "writes/explanation.hpp"

namespace tidecast::writes {

using layouts::Field;
using layouts::Type;

std::array<Operand, 2> operands_of(const Explanation& explanation,
                                   const std::function<const layouts::Layout*(std::string_view)>& layout_of) {
  const auto field_at = [&](const Explanation::Place& place) -> const Field* {
    const layouts::Layout* const layout = place.offset ? layout_of(place.key) : nullptr;
    return layout ? layout->find(layouts::id_of_offset(*place.offset)) : nullptr;
  };
  const auto operand_at = [&](const Explanation::Place& place) {
    const Field* const field = field_at(place);
    return Operand{place.key, field ? field->name : place.offset ? std::to_string(*place.offset) : ""};
  };
  std::array operands{operand_at(explanation.place),
                      explanation.bound_place ? operand_at(*explanation.bound_place) : Operand{}};
  if (explanation.found.empty()) return operands;

  const Field* const field = field_at(explanation.place);
  const auto value_of = [&](std::string_view bytes) -> layouts::Value {
    const bool is_whole = field && field->size == bytes.size();
    if (explanation.has_numbers) return {Type::integer, load<std::int64_t>(to_bytes(bytes).data())};
    return is_whole ? field->in_range(bytes).value() : layouts::Value{Type::bytes, 0, bytes};
  };
  operands[0].value = value_of(explanation.found);
  operands[1].value = value_of(explanation.bound);
  return operands;
}

}  // namespace tidecast::writes
