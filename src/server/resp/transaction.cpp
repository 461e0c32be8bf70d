#include "resp/transaction.hpp"

#include <spdlog/spdlog.h>

#include "log/checksum.hpp"
#include "resp/parser.hpp"

namespace tidecast::resp {
namespace {

struct Bounds {
  std::uint32_t offset;
  std::uint32_t size;
};

[[noreturn]] void reject_mixture() {
  fail("ERR MULTI takes either writes or reads, not both: pipeline them without a transaction");
}

}  // namespace

void Transaction::queue_write(Words clauses, WriteBuilder& builder, const Scope& scope,
                              const layouts::Layouts& layouts) {
  if (has_reads()) reject_mixture();
  const auto keep_name = [](Transaction* self) {
    if (self->tally_.once) self->tally_.once = self->once_name_ = *self->tally_.once;
  };
  try {
    const std::unique_ptr<Transaction, decltype(keep_name)> even_after_an_error(this);
    builder.encode(clauses, tally_, scope, layouts);
  } catch (const WriteBuilder::Refused&) {  // NOLINT(bugprone-empty-catch): only the layouts at EXEC count.
  }
  const std::size_t start = size();
  keep(clauses);
  sum_from(start);
  parts_.push_back(1);
}

void Transaction::queue_select() {
  // Enough for one after each clause.
  if (parts_.size() >= 2 * kMaxClauses) fail("ERR transaction too large");
  parts_.push_back(0);
}

void Transaction::queue_read(SequenceNumber after, Reader::Ranges ranges) {
  if (has_writes()) reject_mixture();
  if (keys_ + ranges.size() > kMaxReadKeys) {
    fail("ERR too many keys: the limit is {} in a MULTI; pipeline without a transaction", kMaxReadKeys);
  }
  const std::size_t start = size();
  for (const Range& range : ranges) {
    keep({&range.key, 1});
    words_.append(to_text(bytes_of(Bounds{range.offset, range.size})));
  }
  sum_from(start);
  keys_ += ranges.size();
  parts_.push_back(ranges.size());
  if (after != 0) afters_.push_back(after);
}

std::size_t Transaction::size_of(Words words) {
  std::size_t size = 0;
  for (const std::string_view word : words) size += sizeof(std::uint32_t) + word.size();
  return size;
}

std::size_t Transaction::size_of(Reader::Ranges ranges) {
  std::size_t size = 0;
  for (const Range& range : ranges) size += size_of(Words(&range.key, 1)) + sizeof(Bounds);
  return size;
}

void Transaction::keep(Words words) {
  for (const std::string_view word : words) {
    if (words_.size() + word.size() > kMaxRequestBytes) fail("{}", kRequestTooLarge);
    words_.append(to_text(bytes_of(static_cast<std::uint32_t>(word.size()))));
    words_.append(word);
  }
}

void Transaction::sum_from(std::size_t start) {
  checksum_ = log::checksum(to_bytes(words_.view()).subspan(start), checksum_);
}

Bytes Transaction::intact_words() const {
  const Bytes words = to_bytes(words_.view());
  if (log::checksum(words) == checksum_) return words;
  spdlog::error("a client's MULTI was damaged while it waited for EXEC: check this machine's memory");
  fail("EXECABORT Transaction discarded because it was damaged in this node's memory.");
}

void Transaction::list_words(std::vector<std::string_view>& words) const {
  words.clear();
  Bytes rest = intact_words();
  while (const auto size = take<std::uint32_t>(rest)) {
    words.push_back(to_text(rest.first(*size)));
    rest = rest.subspan(*size);
  }
}

void Transaction::list_ranges(std::vector<Range>& ranges) const {
  ranges.clear();
  Bytes rest = intact_words();
  while (const auto size = take<std::uint32_t>(rest)) {
    const auto bounds = load<Bounds>(&rest[*size]);
    ranges.push_back({to_text(rest.first(*size)), bounds.offset, bounds.size});
    rest = rest.subspan(*size + sizeof bounds);
  }
}

}  // namespace tidecast::resp
