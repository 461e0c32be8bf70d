#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "resp/scope.hpp"
#include "writes/request.hpp"

namespace tidecast::resp {

// Turns words into the clauses of one write, and holds them to every rule and limit.
class WriteBuilder {
 public:
  // What a write holds so far. A transaction carries it from one command to the next.
  struct Tally {
    std::size_t clauses = 0;
    std::size_t bytes = 0;
    std::size_t forgets = 0;
    std::optional<writes::ClientId> once;  // Not the name, whose words may be gone.
  };

  // The clauses point into `words`, and last until the next call. Throws an Error for the client.
  std::span<const writes::Clause> parse(Words words, Tally& tally, const Scope& scope);

 private:
  std::vector<writes::Clause> clauses_;
  std::deque<std::int64_t> numbers_;  // The bytes of clauses that gave them as a number.
};

// Whether `word` starts a clause.
bool is_clause(std::string_view word);
// Throws an Error for the client unless `word` is a claim's number, or 0 for none.
std::uint64_t to_claim(std::string_view word);
// Throws an Error for the client if `key` is too long.
void check_key(std::string_view key);

}  // namespace tidecast::resp
