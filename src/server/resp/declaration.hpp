#pragma once

#include "layouts/layouts.hpp"
#include "layouts/suspects.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

// The steps of one change of a layout, with no I/O.
//
// To declare or drop a layout, it scans the pattern's keys, makes the layout pending, which bars their
// writes, scans again, and then finishes or goes back. The first scan only spares writers a command that
// would fail. Each step is chosen afresh from the layouts in force, so commands may overlap, or go on where
// another ended.
//
// Invariant: a layout becomes active, or is dropped, only after a whole scan within one spell of being
// pending. No two spells have the same `since`.
class Declaration {
 public:
  // Each of the first three takes more keys than the one before: none, those that fit and are not suspect,
  // and all that fit.
  enum class Kind : std::uint8_t { declare, adopt, accept, drop };

  // One look at all keys.
  class Scan {
   public:
    // False once it has met a key that stands in the way.
    bool visit(std::string_view key, std::string_view value);

    bool is_finished = false;
    std::string failure;  // If the table could not be read.

   private:
    friend Declaration;
    struct OfField {
      layouts::Suspects suspects;
      std::string example;
      bool is_example_faint = true;
    };

    Scan(layouts::Layout layout, Kind kind)
        : layout_(std::move(layout)), kind_(kind), fields_(layout_.fields().size()) {}
    void audit(std::string_view key, std::string_view value);
    // Once it is finished: why the command must fail, or empty.
    std::string objection() const;

    layouts::Layout layout_;
    Kind kind_;
    std::vector<OfField> fields_;
    std::string objection_;
  };

  struct Step {
    std::shared_ptr<Scan> scan{};  // To be run, or else
    std::shared_ptr<const layouts::Layouts>
        next{};            // what must replace the layouts. With neither it is done,
    bool is_last = false;  // as it is once this replacement is made.
  };

  // From a pattern and its fields, which a drop lacks. This and step() throw an Error for the client.
  Declaration(Kind kind, Words words);

  const KeyPattern& pattern() const { return pattern_; }
  bool drops() const { return kind_ == Kind::drop; }
  // `in_force` were the layouts at write `number`, which came after the last step had ended.
  Step step(const layouts::Layouts& in_force, std::uint64_t number);

 private:
  Step declare(const layouts::Layouts& in_force, const layouts::Layout* found, std::uint64_t number);
  Step drop(const layouts::Layouts& in_force, const layouts::Layout& found, std::uint64_t number);
  bool has_scanned(const layouts::Layout& layout) const;
  Step scan(const layouts::Layout& layout);

  Kind kind_;
  KeyPattern pattern_;
  std::optional<layouts::Layout> wanted_;  // Empty for a drop.
  std::shared_ptr<Scan> scan_;
};

}  // namespace tidecast::resp
