// What the table remembers of a client's requests. See "ONCE records" in docs/reference/formats/changes.md.
#pragma once

#include <array>

#include "table/table.hpp"
#include "writes/changes.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// What became of one request, as it lies in the table.
class Receipt {
 public:
  Receipt() = default;
  Receipt(const Once& once, Sequence write) : body_hash_(once.body_hash) {
    const std::uint64_t guard =
        kFailed | std::uint64_t{once.clause} << 8 | static_cast<std::uint8_t>(once.reason);
    store_at(outcome_.data(), once.reason == GuardReason::none ? write.value : guard);
  }

  std::uint32_t body_hash() const { return body_hash_; }
  Outcome outcome() const;

 private:
  static constexpr std::uint64_t kFailed = 1ULL << 63;

  std::array<std::byte, 8> outcome_{};
  std::uint32_t body_hash_ = 0;
};

// Names the entries of one client: a head with its last request number, and a ring of receipts, in pages
// that are added as the first kOnceWindow requests come.
class OnceRecord {
 public:
  static constexpr std::uint32_t kPageReceipts = 64;
  static constexpr std::uint32_t kMostPages = kOnceWindow / kPageReceipts;

  explicit OnceRecord(ClientId client) : client_(client) {}

  // For a record whose last request is `last`. With 0 there is no record.
  static std::uint32_t pages(std::uint64_t last);
  static std::uint64_t cost(std::string_view name, std::uint64_t last);
  static bool starts_page(std::uint64_t request) { return (request - 1) % kPageReceipts == 0; }

  std::uint64_t last_request(const table::Table& table) const;
  // `request` is within the window.
  Receipt receipt(const table::Table& table, std::uint64_t request) const;

  enum class Added : std::uint8_t { yes, entry_missing, no_room };
  // The receipts of requests `first` onward, all in one page.
  Added add(table::Table& table, std::string_view name, std::uint64_t first,
            std::span<const Receipt> receipts, Sequence by) const;
  void forget(table::Table& table, std::uint32_t page_count, Sequence by) const;

  // The key hash and the offset that add() will touch.
  std::pair<std::uint64_t, std::uint32_t> place(std::uint64_t request) const;

 private:
  ClientId client_;
};

}  // namespace tidecast::writes
