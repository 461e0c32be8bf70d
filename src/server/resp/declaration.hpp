#pragma once

#include "layouts/layouts.hpp"
#include "resp/words.hpp"

namespace tidecast::resp {

// The steps of one LAYOUT command, with no I/O.
//
// To declare or drop a layout, it scans the pattern's keys, makes the layout pending, which bars their
// writes, scans again, and then finishes or goes back. The first scan only spares writers a command that
// would fail. Each step is chosen afresh from the layouts in force, so commands may overlap, or go on where
// another ended.
//
// Invariant: a layout becomes active, or is dropped, only after a whole scan within one spell of being
// pending. Each such spell has a nonce as its `since`.
class Declaration {
 public:
  // One look at all keys.
  class Scan {
   public:
    // False once it has met a key that stands in the way.
    bool visit(std::string_view key, std::string_view value);

    bool is_finished = false;
    std::string failure;  // If the table could not be read.

   private:
    friend Declaration;
    Scan(layouts::Layout layout, bool takes_keys, bool drops)
        : layout_(std::move(layout)), takes_keys_(takes_keys), drops_(drops) {}

    layouts::Layout layout_;
    bool takes_keys_, drops_;
    std::string objection_;
  };

  struct Step {
    std::shared_ptr<Scan> scan{};  // To be run, or else
    std::shared_ptr<const layouts::Layouts>
        next{};  // what must replace the layouts. With neither it is done.
  };

  // From the words after LAYOUT. This and step() throw an Error for the client.
  explicit Declaration(Words words);

  const KeyPattern& pattern() const { return pattern_; }
  // `in_force` were the layouts at write `number`, which came after the last step had ended.
  Step step(const layouts::Layouts& in_force, std::uint64_t number);

 private:
  Step declare(const layouts::Layouts& in_force, const layouts::Layout* found, std::uint64_t number);
  Step extend(const layouts::Layouts& in_force, const layouts::Layout& found) const;
  Step drop(const layouts::Layouts& in_force, const layouts::Layout& found);
  bool has_scanned(const layouts::Layout& layout) const;
  Step scan(const layouts::Layout& layout);
  Step make_pending(const layouts::Layouts& in_force, layouts::Layout layout);

  KeyPattern pattern_;
  bool adopts_;
  std::optional<layouts::Layout> wanted_;    // Empty for DROP,
  std::optional<layouts::Layout> dropping_;  // which has made this one pending.
  std::uint64_t nonce_ = 0;
  std::shared_ptr<Scan> scan_;
};

}  // namespace tidecast::resp
