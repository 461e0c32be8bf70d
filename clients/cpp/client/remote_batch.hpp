#pragma once

#include "client/read_wire.hpp"
#include "table/arena.hpp"

namespace tidecast::client {

// Many reads that go to a node together, and their results. For one thread.
//
// A query is open until it is served or refused for good, and each try of a node asks for the open ones.
// Nothing that a node has said counts before accept(), since the checks of the numbers come last.
class RemoteBatch {
 public:
  static constexpr Reading kForbidden{.refusal = Refusal::invalid, .reason = "forbidden"};
  static constexpr std::size_t kMostBytes = 256 << 20;

  // Drops the last result. The queries must last until end(). False if no query is open.
  bool begin(std::uint64_t book, std::span<const std::uint64_t> carried, std::span<const Query> queries);
  void queue(Connection& connection);
  // True if the node gave a result. Throws std::length_error once the values pass kMostBytes.
  bool hear(Connection& connection, const OnSilence& on_silence);
  // Returns a refusal that is_lag(), if it leaves one. Otherwise it throws Forbidden if a query is still
  // open.
  // With none open, the result has the greatest age.
  Reading accept(std::uint64_t book);
  // An open query that has no refusal of its own gets `last`.
  std::span<const Reading> end(const Reading& last);

  // Those of `carried` for which a reading was refused, and that can never be served.
  std::span<const std::uint64_t> lost_numbers() const { return lost_; }

 private:
  struct Open {
    std::uint32_t query;
    std::uint32_t first_value;
    SequenceNumber passed;
    Reading answer{};       // In this try.
    std::uint64_t about{};  // The number that it was refused for, if that is carried.
    bool is_due = true;     // In the next commands.
  };
  // It reads a run of open queries.
  struct Command {
    std::size_t first, end;
    std::size_t ranges;
    SequenceNumber after;
  };

  Reader::Ranges ranges_of(const Open& open) const { return queries_[open.query].ranges; }
  SequenceNumber least_for(const Open& open) const;
  void queue_due(Connection& connection, bool may_share);
  void encode(const Command& command);
  // False if its queries are due again, one by one.
  bool take_reply(const Command& command, const Reply& reply);
  void take_check(SequenceNumber number, const Reply& reply);
  Reading keep_refusal(const Reply& reply);
  void refuse(Open& open, const Reading& refusal, SequenceNumber number) const;
  std::string_view keep(std::string_view bytes);

  std::span<const Query> queries_;
  std::vector<SequenceNumber> carried_;  // Falling.
  std::vector<std::uint64_t> lost_;
  std::vector<Open> open_;
  std::vector<Command> commands_;
  std::vector<SequenceNumber> checks_;
  std::string text_;

  std::vector<Reading> readings_;
  std::vector<std::optional<std::string_view>> values_;
  table::Arena copies_;
  std::size_t bytes_ = 0;
};

}  // namespace tidecast::client
