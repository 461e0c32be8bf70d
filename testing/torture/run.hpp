// What the threads of one run share.
#pragma once

#include <atomic>

#include "base/books.hpp"
#include "base/random.hpp"
#include "torture/connection.hpp"
#include "torture/fields.hpp"
#include "torture/history.hpp"

namespace tidecast::torture {

template <class Items>
void shuffle(Items& items, Random& random) {
  for (std::size_t i = items.size(); i > 1; --i) std::swap(items[i - 1], items[random.below(i)]);
}

struct Options {
  std::vector<Server> servers;
  std::vector<std::filesystem::path> tables;  // Of the same nodes, or none.
  std::filesystem::path scratch;              // For backups, exports and saved mirrors, if any.
  Access access;
  std::uint64_t seed = 0;
  double seconds = 60;
  std::optional<std::size_t> rounds;  // For two sites, in place of `seconds`.
  double writes_per_second = 60'000;
  Duration timeout = 100ms;  // For a node that should answer at once.
  Duration recovery = 30s;   // From the end of all faults until every node serves.
  bool prints_faults = false;
  bool has_crashes = false;  // Every second kill of one node spares its sentry, which tells the others.

  Duration length() const { return Duration(static_cast<std::int64_t>(seconds * 1e9)); }
};

// What the report would not show otherwise, so that no check passes for want of cases.
struct Tally {
  using Count = std::atomic<std::uint64_t>;

  std::string summary() const {
    return fmt::format(
        "{} reads on the primary, {} listings on the primary, {} exports, {} backups\n"
        "  {} feeds from a snapshot, {} feeds from a file, {} reads of a mirror, {} pages of groups\n"
        "  {} longer layouts declared, {} writes of orders, {} refusals at an order, {} reads by name\n"
        "  {} writes were answered NOTPRIMARY, and {} UNKNOWN",
        reads_on_primary.load(), listings_on_primary.load(), exports.load(), backups.load(),
        feeds_begun.load(), feeds_resumed.load(), mirror_reads.load(), group_pages.load(),
        longer_layouts.load(), order_writes.load(), order_refusals.load(), named_reads.load(),
        told_not_primary.load(), told_unknown.load());
  }

  Count reads_on_primary = 0;
  Count listings_on_primary = 0;
  Count exports = 0;
  Count backups = 0;
  Count feeds_begun = 0;
  Count feeds_resumed = 0;
  Count mirror_reads = 0;
  Count group_pages = 0;
  Count longer_layouts = 0;
  Count order_writes = 0;
  Count order_refusals = 0;
  Count named_reads = 0;
  Count told_not_primary = 0;
  Count told_unknown = 0;
};

struct Run {
  static constexpr int kNobody = -1;

  explicit Run(Options chosen) : options(std::move(chosen)) {}
  Connection connect(std::size_t node) const {
    return {options.servers[node], options.access, options.timeout};
  }

  std::string client_name(std::uint32_t client) const { return fmt::format("{}-client-{}", name, client); }
  // A restored cluster takes its own numbers only with its book.
  SequenceNumber number(std::uint64_t bare) const { return {bare, needs_book(bare) ? book : 0}; }
  std::string word(std::uint64_t bare) const { return to_word(number(bare)); }

  const Options options;
  // Begins the name of every key and client.
  const std::string name = new_run_name();
  History history;
  Tally tally;
  Duration staleness{};  // The longest bound of any node.
  std::uint64_t book = 0;

  std::atomic<bool> failed = false;    // Everything stops at once.
  std::atomic<int> primary = 0;        // The last node that said so.
  std::atomic<int> watched = kNobody;  // A node that is likely to be stale, and so gets more reads.
  std::atomic<bool> quiet = false;     // No new writes.
  std::atomic<std::uint32_t> sessions = 0;
  std::atomic<std::uint32_t> order_fields = kOrderLayout.required;  // How many are known to be declared.
  // For each node, when some RESP read that it served lately was sent.
  std::vector<std::atomic<Instant>> served_was_sent =
      std::vector<std::atomic<Instant>>(options.servers.size());
  // For each node, whether its table was damaged on purpose, and it has yet to report that.
  std::vector<std::atomic<bool>> is_damaged = std::vector<std::atomic<bool>>(options.servers.size());
  std::atomic<bool> has_damaged_tables = false;  // At any time in the run.
  // Of some write that was acknowledged lately.
  std::atomic<std::uint64_t> acknowledged = 0;
  std::atomic<Instant> acknowledged_was_sent = Instant();
};

}  // namespace tidecast::torture
