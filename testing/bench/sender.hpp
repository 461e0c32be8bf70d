#pragma once

#include <string>

#include "bench/commands.hpp"
#include "tidecast/write.hpp"

namespace tidecast::bench {

// A claimed name, under which writes are numbered.
struct Sender {
  std::string name;
  SequenceNumber claim;

  void queue(Commands& out, const Write& write, std::uint64_t index) const {
    out.write({name, index, claim}, client::clauses_of(write));
  }
};

}  // namespace tidecast::bench
