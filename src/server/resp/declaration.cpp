#include "resp/declaration.hpp"

#include <fmt/ranges.h>

#include "base/random.hpp"
#include "base/types.hpp"
#include "layouts/record.hpp"

namespace tidecast::resp {
namespace {

using layouts::Layout;
using layouts::Layouts;

Declaration::Step change_to(Layouts next) {
  return {.next = std::make_shared<const Layouts>(std::move(next))};
}

// Its keys were written while it was active.
bool is_being_dropped(const Layout& layout) { return !layout.is_active && layout.since % 2 == 1; }

std::string_view pattern_in(Words words) { return words[is(words[0], "ADOPT") || is(words[0], "DROP")]; }

}  // namespace

bool Declaration::Scan::visit(std::string_view key, std::string_view value) {
  if (!objection_.empty()) return false;
  if (key == layouts::kLayoutsKey && layouts::decode(value)->entry().empty()) {
    objection_ = fmt::format(
        "ERR layouts are kept under the key {}, which holds other data: move that elsewhere", key);
  } else if (!layout_.pattern().matches(key)) {
    return true;
  } else if (drops_) {
    objection_ =
        fmt::format("ERR a layout can be dropped only while it has no keys, and it has {}", quote(key));
  } else if (!takes_keys_) {
    objection_ = fmt::format(
        "ERR keys such as {} exist already: audit them with tidecast layout check, and then use LAYOUT ADOPT",
        quote(key));
  } else if (const std::string why = layouts::why_unfit(layout_, value); !why.empty()) {
    objection_ = fmt::format(
        "ERR {} does not fit the layout, since {}: tidecast layout check lists such keys", quote(key), why);
  }
  return objection_.empty();
}

Declaration::Declaration(Words words) : pattern_(pattern_in(words)), adopts_(is(words[0], "ADOPT")) {
  if (!is(words[0], "DROP")) {
    wanted_.emplace(words.subspan(adopts_));
  } else if (words.size() != 2) {
    fail("ERR wrong number of arguments: the command is LAYOUT DROP pattern");
  }
}

Declaration::Step Declaration::step(const Layouts& in_force, std::uint64_t number) {
  if (scan_ && !scan_->failure.empty()) fail("{}", scan_->failure);
  const Layout* const found = in_force.of_pattern(pattern_.text());
  if (wanted_) return found && found->is_active ? extend(in_force, *found) : declare(in_force, found, number);
  return found ? drop(in_force, *found) : Step{};
}

Declaration::Step Declaration::declare(const Layouts& in_force, const Layout* found, std::uint64_t number) {
  if (!found) {
    in_force.with(*wanted_);
    // It has scanned while there was no layout, or has just taken a pending one back.
    if (scan_ && scan_->is_finished && !scan_->objection_.empty()) fail("{}", scan_->objection_);
    return has_scanned(*wanted_) ? make_pending(in_force, *wanted_) : scan(*wanted_);
  }
  if (!wanted_->is_start_of(*found) || wanted_->fields().size() < found->required) {
    fail("ERR another LAYOUT for this pattern is unfinished: wait for it, or send it again: LAYOUT ADOPT {}",
         fmt::join(found->words(), " "));
  }
  if (!has_scanned(*found)) return scan(*found);
  if (!scan_->objection_.empty()) return change_to(in_force.without(pattern_.text()));
  Layout active = *found;
  active.is_active = true;
  active.since = number;
  return change_to(in_force.with(active));
}

Declaration::Step Declaration::extend(const Layouts& in_force, const Layout& found) const {
  if (wanted_->is_start_of(found) && wanted_->fields().size() >= found.required) return {};
  if (!found.is_start_of(*wanted_)) {
    fail("ERR a layout can only gain fields at its end{}, and this one is: {}",
         found.is_one_number() ? ", if its fields have names" : "", fmt::join(found.words(), " "));
  }
  // A record that lacks it would pass for one in which it is empty.
  if (const layouts::Field& last = wanted_->fields().back(); last.takes_rest())
    fail("ERR the field {} needs a size, since it is added to a layout", last.name);
  Layout longer = *wanted_;
  longer.required = found.required;
  longer.is_active = true;
  longer.since = found.since;
  return change_to(in_force.with(longer));
}

Declaration::Step Declaration::drop(const Layouts& in_force, const Layout& found) {
  if (!has_scanned(found)) return scan(found);
  if (!scan_->objection_.empty()) {
    if (found.is_active || !dropping_ || found.since != nonce_) fail("{}", scan_->objection_);
    return change_to(in_force.with(*dropping_));
  }
  if (!found.is_active) return change_to(in_force.without(pattern_.text()));
  dropping_ = found;
  return make_pending(in_force, found);
}

bool Declaration::has_scanned(const Layout& layout) const {
  return scan_ && scan_->is_finished && scan_->layout_.is_active == layout.is_active &&
         scan_->layout_.since == layout.since;
}

Declaration::Step Declaration::scan(const Layout& layout) {
  scan_ = std::make_shared<Scan>(Scan(layout, adopts_ || is_being_dropped(layout), !wanted_));
  return {.scan = scan_};
}

// The nonce has as many digits as any write's number, so a table that is full by then still takes the last
// step. It is odd for a drop.
Declaration::Step Declaration::make_pending(const Layouts& in_force, Layout layout) {
  layout.is_active = false;
  const std::uint64_t even = (unpredictable<std::uint64_t>() * 2 & kMaxSequence) | (kMaxSequence + 1) / 2;
  layout.since = nonce_ = even + (wanted_ ? 0 : 1);
  return change_to(in_force.with(layout));
}

}  // namespace tidecast::resp
