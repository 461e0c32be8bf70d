#pragma once

#include <vector>

#include "log/record.hpp"
#include "writes/once_record.hpp"
#include "writes/prefetch.hpp"

namespace tidecast::writes {

// A `writes` record, checked and turned into steps on the table with their keys hashed. It points into the
// record. Reused from record to record, so that it stops allocating.
class Plan {
 public:
  enum class Action : std::uint8_t { put, patch, remove, forget, claim, add_receipts };

  // For forget, `offset` is the pages.
  struct Step : Touch {
    Action action;
    bool then_publish;
    std::uint32_t write;  // Counted from the record's `previous`.
    const char* key;      // The client's name, from forget on.
    union {
      const std::byte* bytes;
      std::size_t run;  // add_receipts.
    };

    std::string_view key_text() const { return {key, key_size}; }
  };

  // Consecutive requests of a client, which reach the table in one step.
  struct ReceiptRun {
    ClientId client;
    std::uint64_t first_request;
    std::uint32_t start;  // In receipts_.
    std::uint32_t count;
    std::uint32_t last_write;
  };

  // False if the body is malformed.
  [[nodiscard]] bool make(const log::Record& record);

  // Finds and prefetches the entries of up to kWarmSteps steps from `first`. Goes through them in order.
  static constexpr std::size_t kWarmSteps = 128;
  void warm(const table::Table& table, std::size_t first);
  table::Table::Hint hint(const Step& step) const { return {step.guess, compactions_}; }

  // Before warm(). Leaves out the steps for which `is_taken`, which sees them in order, returns true.
  template <class Predicate>
  void drop_steps(const Predicate& is_taken) {
    std::erase_if(steps_, is_taken);
  }

  const log::RecordHeader& header() const { return record_.header; }
  bool is_for(const log::Record& record) const;
  std::span<const Step> steps() const { return steps_; }
  const ReceiptRun& run(const Step& step) const { return runs_[step.run]; }
  std::span<const Receipt> receipts(const ReceiptRun& run) const {
    return std::span(receipts_).subspan(run.start, run.count);
  }

 private:
  class Builder;

  log::Record record_;
  std::vector<Step> steps_;
  std::uint64_t compactions_ = 0;  // The table's, at the first warm().
  std::vector<ReceiptRun> runs_;
  std::vector<Receipt> receipts_;
};

}  // namespace tidecast::writes
