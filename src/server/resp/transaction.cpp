#include "resp/transaction.hpp"

#include "resp/parser.hpp"

namespace tidecast::resp {
namespace {

[[noreturn]] void reject_mixture() {
  fail("ERR MULTI takes either writes or reads, not both: pipeline them without a transaction");
}

}  // namespace

void Transaction::queue_write(Words clauses, WriteBuilder& builder) {
  if (!reads_.empty()) reject_mixture();
  builder.parse(clauses, tally_);
  keep(clauses);
  ++writes_;
}

void Transaction::queue_read(std::uint64_t after, Words keys) {
  if (writes_ > 0) reject_mixture();
  if (keys_ + keys.size() > kMaxReadKeys) {
    fail("ERR too many keys: the limit is {} in a MULTI; pipeline without a transaction", kMaxReadKeys);
  }
  keep(keys);
  keys_ += keys.size();
  reads_.push_back(keys.size());
  if (after != 0) afters_.push_back(after);
}

void Transaction::keep(Words words) {
  for (const std::string_view word : words) {
    // Numbers padded with zeros are the one way to come this far with too much.
    if (words_.size() + word.size() > kMaxRequestBytes) fail("ERR transaction too large");
    words_.append(to_text(bytes_of(static_cast<std::uint32_t>(word.size()))));
    words_.append(word);
  }
}

void Transaction::list_words(std::vector<std::string_view>& words) const {
  words.clear();
  Bytes rest = to_bytes(words_.view());
  while (const auto size = take<std::uint32_t>(rest)) {
    words.push_back(to_text(rest.first(*size)));
    rest = rest.subspan(*size);
  }
}

}  // namespace tidecast::resp
