#pragma once

#include "client/remote_batch.hpp"
#include "client/result_block.hpp"

namespace tidecast::client {

// Turns reads into commands, and replies into readings. A subclass chooses the nodes.
class RemoteReads {
 public:
  // One thread's memory for reads. Its last Reading points into it.
  struct Scratch {
    std::string command;                  // The read, and then its checks.
    std::vector<std::size_t> starts;      // Of each of those.
    std::vector<SequenceNumber> numbers;  // Falling. The read asks for the first, and a check for each other.
    SequenceNumber refused;               // Which of them, if the read is refused.
    std::optional<std::size_t> keys;      // Nothing in a listing or a find.
    std::string pattern;                  // Of a find.
    RemoteBatch* batch = nullptr;         // In place of all those.
    ResultBlock values, found_keys, reason;
  };

  // The numbers that a read must reflect. The highest does not vouch for the others, which may have been
  // discarded.
  struct Least {
    SequenceNumber passed;                   // By the program.
    std::span<const std::uint64_t> carried;  // By the client.
  };

  RemoteReads(const RemoteReads&) = delete;
  virtual ~RemoteReads() = default;

  Reading read_after(Scratch& scratch, Least least, Reader::Keys keys);
  Reading read_ranges_after(Scratch& scratch, Least least, Reader::Ranges ranges);
  Listing list(Scratch& scratch, Least least, std::string_view prefix, ListCursor cursor);
  GroupPage find(Scratch& scratch, Least least, std::string_view pattern, Reader::Keys parts,
                 std::string_view cursor);
  // The result lies in `batch`.
  std::span<const Reading> read_batch(Scratch& scratch, RemoteBatch& batch,
                                      std::span<const std::uint64_t> carried, std::span<const Query> queries);

 protected:
  RemoteReads() = default;

  // Of the nodes that it asks, or 0 until one has answered.
  virtual std::uint64_t book() const = 0;
  // Tries nodes with the next two. For a batch, an answer that is_lag() means that some query is unserved.
  virtual Reading ask_any(Scratch& scratch) = 0;
  static void queue(Connection& connection, Scratch& scratch);
  // It calls `admit` before it uses a result, and that throws if the node is not to be believed. A refusal's
  // reason may lie in `reason`.
  Reading hear(
      Connection& connection, Scratch& scratch, std::string& reason, const std::function<void()>& admit,
      const OnSilence& on_silence = [](Duration) { return Duration::max(); }) const;

 private:
  void expect(Scratch& scratch, Least least, std::optional<std::size_t> keys) const;
};

}  // namespace tidecast::client
