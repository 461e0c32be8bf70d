#pragma once

#include <memory>
#include <optional>

#include "resp/field_rules.hpp"
#include "resp/scope.hpp"
#include "resp/sequence_word.hpp"
#include "writes/request.hpp"

namespace tidecast::resp {

// Turns words into the clauses of one write, and holds them to every rule and limit.
class WriteBuilder {
 public:
  using Tally = WriteTally;

  // The layouts refuse a write that is otherwise in order. The tally has all of it.
  struct Refused : Error {
    Refused(const std::string& why, Bytes request) : Error(why), question(request) {}
    Bytes question;  // The request for a Purpose::question, valid until the next call.
  };

  explicit WriteBuilder(BookCheck books = {});

  // Returns the write as the sequencer takes it, valid until the next call. Throws an Error for the client.
  Bytes encode(Words words, Tally& tally, const Scope& scope, const layouts::Layouts& layouts = no_layouts());
  const BookCheck& books() const { return books_; }

 private:
  class Build;
  // A clause is hashed as it was sent. Then it gets the offset of the field that it named, or for UNCHANGED a
  // number that no write has.
  struct Amendment {
    std::byte* clause;
    std::uint32_t offset;
  };

  static const layouts::Layouts& no_layouts();

  BookCheck books_;
  std::vector<Amendment> amendments_;  // Room for one in each clause.
  FieldRules rules_;
  std::unique_ptr<std::byte[]> room_;  // For the largest write. Only what writes reach is ever touched.
};

// Whether `word` starts a clause.
bool is_clause(std::string_view word);
// Throws an Error for the client if `key` is too long.
[[gnu::always_inline]] inline void check_key(std::string_view key) {
  if (key.size() > kMaxKeyBytes) {
    fail("ERR key too long: {} bytes, and the limit for a key or a client's name is {}", key.size(),
         kMaxKeyBytes);
  }
}

}  // namespace tidecast::resp
