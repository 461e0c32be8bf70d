// What patterns cost a table's writer, in time and memory, and how long a find takes while nothing changes.
// usage: groups_benchmark [ACCOUNTS [VALUE_BYTES]]
// Each account has 30 positions, which are created and removed in no order.
#include "base/histogram.hpp"
#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

constexpr std::uint64_t kPositions = 30;

// A tenth of the accounts hold each of the commonest instruments, and one in 9,000 each of the rarest.
std::string_view key_of(std::uint64_t account, std::uint64_t slot, std::array<char, 32>& room) {
  const std::uint64_t instrument = 10'000 * slot + account % (10 * (slot + 1) * (slot + 1));
  return {room.data(), fmt::format_to(room.data(), "pos:{:07}:{:06}", account, instrument)};
}

void time_finds(const table::Table& table, std::uint64_t accounts) {
  Finder finder(table.view());
  Random random(1);
  Histogram times;
  std::array<char, 32> room{};
  for (int trial = 0; trial < 200'000; ++trial) {
    const std::uint64_t account = random.below(accounts);
    const Search search{std::string(kByAccount), {fmt::format("{:07}", account)}};
    const Instant start = Clock::now();
    const GroupPage page = finder.find(start, search);
    times.record(Clock::now() - start);
    require(page.keys.size() == kPositions, "an account has all its positions");
    for (std::uint64_t slot = 0; slot < kPositions; ++slot)
      require(page.keys[slot] == key_of(account, slot, room), "they are its own");
  }
  fmt::print("  30 positions: p50 {} ns, p99 {} ns\n", times.quantile(0.5).count(),
             times.quantile(0.99).count());
}

void measure(std::uint64_t accounts, std::size_t value_bytes,
             std::initializer_list<std::string_view> patterns) {
  const std::uint64_t keys = accounts * kPositions;
  const Buffer value(value_bytes);
  table::Table table(keys * table::Table::cost(18, value_bytes),
                     make_groups((1 << 20) + 20 * keys * patterns.size(), patterns));
  table.reserve_all();
  const auto nanoseconds_each = [&](std::uint64_t count, const auto& change) {
    std::array<char, 32> room{};
    const Instant start = Clock::now();
    for (std::uint64_t step = 0; step < count; ++step) {
      const std::uint64_t index = step * 2'654'435'761 % keys;
      change(table::user(key_of(index / kPositions, index % kPositions, room)));
    }
    return (Clock::now() - start).count() / count;
  };
  const auto creation =
      nanoseconds_each(keys, [&](const auto& key) { require(table.put(key, value, {}), "it fits"); });
  const Groups::Room room = Groups::room_of(table.shadow().annex());
  require(room.overflows == 0, "the groups fit");
  fmt::print("[{}]\n  creation: {} ns, and {:.1f} bytes of groups\n", fmt::join(patterns, ", "), creation,
             static_cast<double>(room.used) / static_cast<double>(keys));
  table::serve(table);
  if (std::ranges::count(patterns, kByAccount) != 0) time_finds(table, accounts);
  fmt::print("  removal: {} ns\n",
             nanoseconds_each(keys / 10, [&](const auto& key) { table.remove(key, {}); }));

  table.clear();
  const Instant start = Clock::now();
  table.begin_load();
  nanoseconds_each(keys, [&](const auto& key) { require(table.put(key, value, {}), "it fits"); });
  require(table.end_load() && Groups::room_of(table.shadow().annex()).overflows == 0, "the groups fit");
  fmt::print("  creation in a load: {} ns, and {:.1f} bytes of groups\n",
             (Clock::now() - start).count() / keys,
             static_cast<double>(Groups::room_of(table.shadow().annex()).used) / static_cast<double>(keys));
}

}  // namespace
}  // namespace tidecast::groups

int main(int argc, char** argv) try {
  using namespace tidecast::groups;
  const std::uint64_t accounts = argc > 1 ? std::stoull(argv[1]) : 100'000;
  const std::size_t value_bytes = argc > 2 ? std::stoull(argv[2]) : 64;
  measure(accounts, value_bytes, {});
  measure(accounts, value_bytes, {kByAccount});
  measure(accounts, value_bytes, {kByInstrument});
  measure(accounts, value_bytes, {kByAccount, kByInstrument});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
