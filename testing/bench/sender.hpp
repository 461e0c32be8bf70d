#pragma once

#include <string>

#include "bench/commands.hpp"

namespace tidecast::bench {

// A claimed name, under which writes are numbered.
struct Sender {
  std::string name;
  std::string claim;

  // Queues the start of write `index`, whose clauses take `words`.
  void begin(Commands& out, std::size_t words, std::uint64_t index) const {
    out.begin(words + 6);
    out.word("WRITE");
    out.word("ONCE");
    out.word(name);
    out.number(index);
    out.word("CLAIM");
    out.word(claim);
  }
};

}  // namespace tidecast::bench
