#pragma once

#include <tidecast/reader.hpp>
#include <vector>

#include "resp/memory.hpp"
#include "resp/write_builder.hpp"

namespace tidecast::resp {

// What was queued since MULTI: the parts of one write, or of one read. All queue_ calls throw an Error for
// the client.
class Transaction {
 public:
  explicit Transaction(Memory& memory) : words_(memory) {}

  void queue_write(Words clauses, WriteBuilder& builder, const Scope& scope, const layouts::Layouts& layouts);
  void queue_read(SequenceNumber after, Reader::Ranges ranges);
  void queue_select();
  // What queueing them adds to size().
  static std::size_t size_of(Words words);
  static std::size_t size_of(Reader::Ranges ranges);

  // Replaces `words` with the queued clauses. They last until the transaction next changes. Throws an Error
  // for the client if they were damaged in memory.
  void list_words(std::vector<std::string_view>& words) const;
  // The same for the queued reads.
  void list_ranges(std::vector<Range>& ranges) const;
  bool has_writes() const { return tally_.clauses > 0; }
  bool has_reads() const { return keys_ > 0; }
  // For each queued command: a read's number of keys, 1 for a write, and 0 for SELECT.
  std::span<const std::uint16_t> parts() const { return parts_; }
  // The numbers that the reads name, but for 0.
  std::span<const SequenceNumber> afters() const { return afters_; }

  std::size_t size() const { return words_.size(); }
  std::size_t capacity() const { return words_.capacity(); }
  std::size_t charged() const { return words_.charged(); }

  bool spoiled = false;  // A command was rejected, so EXEC must do nothing.
  bool has_ticket = false;
  std::string_view doubt;  // The error of a refused ticket. This may be the copy of one that was applied.

 private:
  void keep(Words words);
  void sum_from(std::size_t start);
  Bytes intact_words() const;

  ByteQueue words_;  // Each is a 32-bit length, then its bytes. A range's key has its bounds after it.
  std::uint32_t checksum_ = 0;  // Of those, since a client may take any time to send EXEC.
  WriteBuilder::Tally tally_;
  std::string once_name_;  // For the tally.
  std::vector<std::uint16_t> parts_;
  std::size_t keys_ = 0;
  std::vector<SequenceNumber> afters_;
};

}  // namespace tidecast::resp
