#include "resp/declaration.hpp"

#include "base/random.hpp"
#include "base/types.hpp"
#include "layouts/declaring.hpp"
#include "layouts/record.hpp"

namespace tidecast::resp {
namespace {

using layouts::Layout;
using layouts::Layouts;

// A pending layout's `since` has no fewer digits than any write's number, so a table that is full by then
// still lets it become active. A first declaration's is even and random. A drop's is odd, and holds the
// layout's own above this base. Those that release 0.9.0 made are below the base, and hold nothing.
constexpr std::uint64_t kDropBase = kMaxSequence + 2;

// Its keys were written while it was active.
bool is_being_dropped(const Layout& layout) { return !layout.is_active && layout.since % 2 == 1; }

Layout made_pending(Layout layout) {
  const std::uint64_t nonce = (unpredictable<std::uint64_t>() * 2 & kMaxSequence) | (kMaxSequence + 1) / 2;
  layout.since = layout.is_active ? kDropBase + 2 * layout.since : nonce;
  layout.is_active = false;
  return layout;
}

// One that is put back keeps the names of its earlier writes. Its `since` rises by one, so that its next drop
// is another spell.
Layout made_active(Layout layout, std::uint64_t number) {
  layout.since = layout.since >= kDropBase ? (layout.since - kDropBase) / 2 + 1 : number;
  layout.is_active = true;
  return layout;
}

Declaration::Step change_to(Layouts next) {
  return {.next = std::make_shared<const Layouts>(std::move(next))};
}

Declaration::Step end_with(Layouts next) {
  return {.next = std::make_shared<const Layouts>(std::move(next)), .is_last = true};
}

}  // namespace

bool Declaration::Scan::visit(std::string_view key, std::string_view value) {
  if (!objection_.empty()) return false;
  if (key == layouts::kLayoutsKey && layouts::decode(value)->entry().empty()) {
    objection_ = fmt::format(
        "ERR layouts are kept under the key {}, which holds other data: move that elsewhere", key);
  } else if (!layout_.pattern().matches(key)) {
    return true;
  } else if (kind_ == Kind::drop) {
    objection_ =
        fmt::format("ERR a layout can be dropped only while it has no keys, and it has {}", quote(key));
  } else if (kind_ == Kind::declare) {
    objection_ = fmt::format(
        "ERR keys such as {} exist already: audit them with tidecast layout check, and then use LAYOUT ADOPT",
        quote(key));
  } else if (const std::string why = layouts::why_unfit(layout_, value); !why.empty()) {
    objection_ = fmt::format(
        "ERR {} does not fit the layout, since {}: tidecast layout check lists such keys", quote(key), why);
  } else if (kind_ == Kind::adopt) {
    audit(key, value);
  }
  return objection_.empty();
}

void Declaration::Scan::audit(std::string_view key, std::string_view value) {
  for (std::size_t at = 0; at < fields_.size(); ++at) {
    const layouts::Field& field = layout_.fields()[at];
    const std::optional held = field.type == layouts::Type::integer ? field.in_record(value) : std::nullopt;
    OfField& found = fields_[at];
    const std::optional suspicion = held ? found.suspects.take(held->number) : std::nullopt;
    if (!suspicion || !(found.example.empty() || (found.is_example_faint && !suspicion->is_faint))) continue;
    found.is_example_faint = suspicion->is_faint;
    found.example = fmt::format("the field {} of {} is {}, but may mean {}", field.name, quote(key),
                                held->number, suspicion->reading);
  }
}

std::string Declaration::Scan::objection() const {
  const auto found =
      std::ranges::find_if(fields_, [](const OfField& field) { return field.suspects.count() > 0; });
  if (!objection_.empty() || found == fields_.end()) return objection_;
  return fmt::format(
      "ERR {}: tidecast layout check lists such suspects. Mend them, or if they are right, use tidecast "
      "layout "
      "declare --adopt --accept-suspects",
      found->example);
}

Declaration::Declaration(Kind kind, Words words) : kind_(kind), pattern_(words[0]) {
  if (!drops()) {
    wanted_.emplace(words);
  } else if (words.size() != 1) {
    fail("ERR wrong number of arguments: the command is LAYOUTAFTER seq DROP pattern");
  }
}

Declaration::Step Declaration::step(const Layouts& in_force, std::uint64_t number) {
  if (scan_ && !scan_->failure.empty()) fail("{}", scan_->failure);
  const Layout* const found = in_force.of_pattern(pattern_.text());
  if (wanted_) return declare(in_force, found, number);
  // A drop that finds nothing still leaves its mark, or a late copy would find the next layout.
  return found ? drop(in_force, *found, number) : end_with(in_force);
}

Declaration::Step Declaration::declare(const Layouts& in_force, const Layout* found, std::uint64_t number) {
  const std::optional<Layout> next = judge_declaration(in_force, *wanted_);
  if (!next) return {};
  if (next->is_active) return end_with(in_force.with(*next));
  if (!found) {
    // It has scanned while there was no layout, or has just taken a pending one back.
    if (scan_ && scan_->is_finished && !scan_->objection().empty()) fail("{}", scan_->objection());
    return has_scanned(*next) ? change_to(in_force.with(made_pending(*next))) : scan(*next);
  }
  if (!has_scanned(*found)) return scan(*found);
  if (!scan_->objection().empty()) return change_to(in_force.without(pattern_.text()));
  return end_with(in_force.with(made_active(*found, number)));
}

Declaration::Step Declaration::drop(const Layouts& in_force, const Layout& found, std::uint64_t number) {
  // It may have just put the layout back.
  if (found.is_active && scan_ && scan_->is_finished && !scan_->objection().empty())
    fail("{}", scan_->objection());
  if (!has_scanned(found)) return scan(found);
  if (const std::string objection = scan_->objection(); !objection.empty()) {
    if (!is_being_dropped(found)) fail("{}", objection);
    return change_to(in_force.with(made_active(found, number)));
  }
  return found.is_active ? change_to(in_force.with(made_pending(found)))
                         : end_with(in_force.without(pattern_.text()));
}

bool Declaration::has_scanned(const Layout& layout) const {
  return scan_ && scan_->is_finished && scan_->layout_.is_active == layout.is_active &&
         scan_->layout_.since == layout.since;
}

Declaration::Step Declaration::scan(const Layout& layout) {
  scan_ = std::make_shared<Scan>(Scan(layout, !drops() && is_being_dropped(layout) ? Kind::accept : kind_));
  return {.scan = scan_};
}

}  // namespace tidecast::resp
