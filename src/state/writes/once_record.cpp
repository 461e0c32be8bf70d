#include "writes/once_record.hpp"

#include "base/error.hpp"

namespace tidecast::writes {
namespace {

constexpr std::uint32_t kHead = 255;  // In place of a page's index.
constexpr std::array<std::byte, OnceRecord::kPageReceipts * sizeof(Receipt)> kEmptyPage{};
static_assert(OnceRecord::kMostPages <= kHead);

class EntryName {
 public:
  static constexpr std::size_t kSize = sizeof(ClientId) + 1;

  EntryName(ClientId client, std::uint32_t page) {
    store_at(bytes_.data(), client);
    bytes_.back() = static_cast<std::byte>(page);
  }
  table::Key key() const { return {table::Space::system, to_text(bytes_)}; }

 private:
  std::array<std::byte, kSize> bytes_;
};

std::uint32_t page_of(std::uint64_t request) {
  return (request - 1) % kOnceWindow / OnceRecord::kPageReceipts;
}

std::uint32_t offset_of(std::uint64_t request) {
  return (request - 1) % OnceRecord::kPageReceipts * sizeof(Receipt);
}

}  // namespace

Outcome Receipt::outcome() const {
  const auto bits = load<std::uint64_t>(outcome_.data());
  if (bits < kFailed) return {.status = Status::done, .number = bits};
  return {.status = Status::guard,
          .reason = static_cast<GuardReason>(bits & 0xff),
          .clause = static_cast<std::uint16_t>(bits >> 8)};
}

std::uint32_t OnceRecord::pages(std::uint64_t last) {
  return (std::min(last, kOnceWindow) + kPageReceipts - 1) / kPageReceipts;
}

std::uint64_t OnceRecord::cost(std::string_view name, std::uint64_t last) {
  if (last == 0) return 0;
  return table::Table::cost(EntryName::kSize, sizeof last + name.size()) +
         pages(last) * table::Table::cost(EntryName::kSize, kEmptyPage.size());
}

std::uint64_t OnceRecord::last_request(const table::Table& table) const {
  const auto head = table.find(EntryName(client_, kHead).key());
  if (!head) return 0;
  require(head->value.size() >= sizeof(std::uint64_t), "a ONCE record's head starts with a number");
  return load<std::uint64_t>(head->value.data());
}

Receipt OnceRecord::receipt(const table::Table& table, std::uint64_t request) const {
  const auto page = table.find(EntryName(client_, page_of(request)).key());
  require(page && page->value.size() == kEmptyPage.size(), "a ONCE record has a page for each request");
  return load<Receipt>(page->value.data() + offset_of(request));
}

OnceRecord::Added OnceRecord::add(table::Table& table, std::string_view name, std::uint64_t first,
                                  std::span<const Receipt> receipts, Sequence by) const {
  const EntryName head(client_, kHead);
  const EntryName page(client_, page_of(first));
  if (first == 1) {
    std::array<std::byte, sizeof first + kMaxKeyBytes> value{};
    std::ranges::copy(to_bytes(name), value.begin() + sizeof first);
    if (!table.put(head.key(), std::span(value).first(sizeof first + name.size()), by)) return Added::no_room;
  }
  if (pages(first) != pages(first - 1) && !table.put(page.key(), kEmptyPage, by)) return Added::no_room;

  // Over a snapshot either entry may be missing, and the other must still be patched.
  const std::uint64_t last = first + receipts.size() - 1;
  const bool has_page = table.patch(page.key(), offset_of(first), std::as_bytes(receipts), by);
  const bool has_head = table.patch(head.key(), 0, bytes_of(last), by);
  return has_page && has_head ? Added::yes : Added::entry_missing;
}

void OnceRecord::forget(table::Table& table, std::uint32_t page_count, Sequence by) const {
  table.remove(EntryName(client_, kHead).key(), by);
  for (std::uint32_t page = 0; page < page_count; ++page) table.remove(EntryName(client_, page).key(), by);
}

std::pair<std::uint64_t, std::uint32_t> OnceRecord::place(std::uint64_t request) const {
  return {EntryName(client_, page_of(request)).key().hash, offset_of(request)};
}

}  // namespace tidecast::writes
