// A local reader that asks other nodes when its own cannot answer.
#pragma once

#include "tidecast/client.hpp"

namespace tidecast {

// Its calls are those of Reader, and so is the life of its results. One for each thread.
//
// A read that its own node refuses as stale or behind goes to other nodes of that node's cluster and book,
// whose staleness bound is no looser, and to plain replicas first. It goes round them and its own until
// `fallback_timeout` has passed, and then has its own node's refusal. Any other refusal is final.
//
// No reading has a number below one that an earlier call returned in that book. If such a number was
// discarded, one read is refused for that.
class FallbackReader : public ReadForms<FallbackReader> {
 public:
  // It uses the options' servers, login and times. A thread of its own keeps a few connections ready, and
  // this waits for the first. Throws std::runtime_error as Reader::open() does, or if every node that answers
  // refuses the login or is not trusted.
  static FallbackReader open(const std::filesystem::path& table, const ClientOptions& options);
  FallbackReader(FallbackReader&&) noexcept;
  FallbackReader& operator=(FallbackReader&&) noexcept;
  ~FallbackReader();

  // One more, for another thread, which may call this at any time. It never waits. The two share their
  // connections, and the numbers that they have returned.
  FallbackReader session() const;

  [[nodiscard]] Reading read_after(SequenceNumber sequence, Keys keys);
  [[nodiscard]] Reading read_ranges_after(SequenceNumber sequence, Ranges ranges);
  [[nodiscard]] FieldReading read_fields_after(SequenceNumber sequence, Fields fields);
  [[nodiscard]] RecordReading read_records_after(SequenceNumber sequence, Keys keys);
  using ReadForms::read_after;
  using ReadForms::read_fields_after;
  using ReadForms::read_ranges_after;
  using ReadForms::read_records_after;

  // Only the queries that are refused go on. Throws std::length_error beyond kMostBatchQueries.
  [[nodiscard]] std::span<const Reading> read_batch(std::span<const Query> queries);
  [[nodiscard]] std::span<const FieldReading> read_fields_batch(std::span<const FieldQuery> queries);

  [[nodiscard]] Listing list(std::string_view prefix, ListCursor cursor);
  [[nodiscard]] GroupPage find(std::string_view pattern, Keys parts, std::string_view cursor = {},
                               SequenceNumber after = 0);
  [[nodiscard]] GroupPage find(std::string_view pattern, std::initializer_list<std::string_view> parts,
                               std::string_view cursor = {}, SequenceNumber after = 0) {
    return find(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }
  [[nodiscard]] RecordPage find_records(std::string_view pattern, Keys parts, std::string_view cursor = {},
                                        SequenceNumber after = 0);
  [[nodiscard]] RecordPage find_records(std::string_view pattern,
                                        std::initializer_list<std::string_view> parts,
                                        std::string_view cursor = {}, SequenceNumber after = 0) {
    return find_records(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }

  using Values = Reader::Values;
  [[nodiscard]] std::optional<Reading> wait(
      Keys keys, Values values, std::chrono::microseconds timeout = std::chrono::microseconds::max());
  [[nodiscard]] std::optional<Reading> wait(
      std::string_view key, std::optional<std::string_view> value,
      std::chrono::microseconds timeout = std::chrono::microseconds::max()) {
    return wait(Keys(&key, 1), Values(&value, 1), timeout);
  }

  void prefetch(Keys keys);
  void prefetch_ranges(Ranges ranges);

  // How long a read may spin for its own node to reach a number, before it asks another. The default is 1 ms,
  // and the most is half of `fallback_timeout`. A read does not wait for a node that is stale.
  void set_patience(std::chrono::microseconds patience);
  // As in Reader, and for the other nodes' answers too. The default is that of the options.
  void set_max_age(std::chrono::microseconds age);

  // Why it has no other node to ask just now. Empty if it has one.
  std::string trouble() const;

 private:
  struct State;
  explicit FallbackReader(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tidecast
