#include "torture/lister.hpp"

#include <thread>
#include <tidecast/reader.hpp>

#include "base/books.hpp"
#include "torture/replay.hpp"

namespace tidecast::torture {
namespace {

// The checker keeps all that overlaps a listing, so one that faults hold up is dropped.
constexpr Duration kLongestListing = 2s;
constexpr Duration kPause = 50ms;

struct Page {
  std::uint64_t sequence = 0;
  ListCursor cursor = 0;
  std::vector<std::string> names;
  bool must_start_again = false;
};

std::optional<ListCursor> to_cursor(const Reply& item) {
  if (item.type == ':') return item.number == 0 ? std::optional(ListCursor()) : std::nullopt;
  return parse_list_cursor(item.text.value_or(""));
}

class Lister {
 public:
  Lister(Run& run, std::uint64_t seed)
      : run_(run), lane_(run.history.new_lane()), random_(seed), connections_(run.options.servers.size()) {
    for (const auto& table : run.options.tables) readers_.push_back(Reader::open(table));
  }

  void list() {
    Operation listing{
        {.kind = Kind::listing,
         .local = static_cast<std::uint16_t>(!readers_.empty() && random_.chance(0.5)),
         .detail = static_cast<std::uint32_t>(1 + random_.below(random_.chance(0.8) ? 8 : 80))}};
    if (listing.local == 0 && random_.chance(0.7)) listing.after = run_.acknowledged;
    stays_on_primary_ = random_.chance(0.4);
    listing.sent = lane_.open();
    const std::string prefix = fmt::format("{}:{}", run_.name, listing.detail);
    for (ListCursor cursor = 0; Clock::now() < listing.sent + kLongestListing && !run_.failed;) {
      const std::optional<Page> page = fetch(listing, prefix, cursor);
      if (!page) {
        std::this_thread::sleep_for(1ms);
        continue;
      }
      if (page->must_start_again) {
        abandoned_at_ = listing.sequence;
        break;
      }
      check_spans(listing, *page);
      add_page(listing, prefix, *page);
      cursor = page->cursor;
      if (cursor != 0) continue;
      listing.done = Clock::now();
      lane_.add(std::move(listing));
      if (stays_on_primary_) ++run_.tally.listings_on_primary;
      break;
    }
    lane_.settle();
  }

 private:
  std::uint16_t next_node() {
    if (stays_on_primary_) return run_.primary;
    const int watched = run_.watched;
    return watched != Run::kNobody && random_.chance(0.3) ? watched : random_.below(connections_.size());
  }

  // A page also counts as a read of no keys, so its number is checked as any read's is.
  std::optional<Page> fetch(const Facts& listing, const std::string& prefix, ListCursor cursor) {
    const std::uint16_t node = next_node();
    Operation read{{.kind = Kind::read,
                    .node = node,
                    .local = listing.local,
                    .after = listing.after,
                    .sent = lane_.open()}};
    std::optional<Page> page = listing.local != 0 ? fetch_locally(node, prefix, cursor)
                                                  : fetch_over_resp(node, prefix, cursor, listing.after);
    if (!page || page->must_start_again) return page;
    read.sequence = page->sequence;
    read.done = Clock::now();
    lane_.add(std::move(read));
    return page;
  }

  std::optional<Page> fetch_locally(std::uint16_t node, const std::string& prefix, ListCursor cursor) {
    const Listing page = readers_[node].list(prefix, cursor);
    if (page.refusal == Refusal::invalid) return Page{.must_start_again = true};
    if (!page) return std::nullopt;
    std::vector<std::string> names;
    names.reserve(page.values.size());
    for (const auto& name : page.values) names.emplace_back(name.value_or(""));
    return Page{page.sequence, page.cursor, std::move(names)};
  }

  std::optional<Page> fetch_over_resp(std::uint16_t node, const std::string& prefix, ListCursor cursor,
                                      std::uint64_t after) {
    Command command{"LIST", prefix, to_word(cursor)};
    if (after != 0) command.push_back(run_.word(after));
    Reply reply;
    try {
      if (!connections_[node]) connections_[node] = run_.connect(node);
      reply = connections_[node]->call(command);
    } catch (const ConnectionLost&) {
      connections_[node].reset();
      return std::nullopt;
    }
    if (reply.is_error("STALE") || reply.is_error("BEHIND")) return std::nullopt;
    if (reply.is_error("ERR BADCURSOR")) return Page{.must_start_again = true};
    const std::optional<ListCursor> next = reply.items.size() < 2 ? std::nullopt : to_cursor(reply.items[1]);
    if (!next || reply.items[0].type != ':') {
      complain(fmt::format("node {} answered {} to LIST", node, reply.describe()));
      return std::nullopt;
    }
    Page page{static_cast<std::uint64_t>(reply.items[0].number), *next};
    for (std::size_t i = 2; i < reply.items.size(); ++i)
      page.names.push_back(reply.items[i].text.value_or(""));
    return page;
  }

  // A cursor is refused if, and only if, numbers have been discarded since the listing began.
  void check_spans(const Facts& listing, const Page& page) {
    if (listing.sequence != 0 && page.sequence >= listing.sequence + Replay::kLeastSpan)
      complain(fmt::format("a listing went on from {} to {}", listing.sequence, page.sequence));
    const std::optional<std::uint64_t> abandoned = std::exchange(abandoned_at_, std::nullopt);
    if (abandoned && page.sequence < *abandoned + Replay::kLeastSpan)
      complain(fmt::format("a cursor was refused between {} and {}", *abandoned, page.sequence));
  }

  void add_page(Operation& listing, const std::string& prefix, const Page& page) {
    listing.sequence = std::max(listing.sequence, page.sequence);
    for (const std::string& name : page.names) {
      const std::optional<Key> key = key_named(run_.name, name);
      if (!key || !name.starts_with(prefix))
        return complain(fmt::format("a listing of {:?} had {:?}", prefix, name));
      listing.sightings.push_back({{*key}});
    }
  }

  void complain(std::string text) { lane_.add(complaint(Promise::listing, std::move(text))); }

  Run& run_;
  Lane& lane_;
  Random random_;
  std::vector<std::optional<Connection>> connections_;
  std::vector<Reader> readers_;
  bool stays_on_primary_ = false;
  std::optional<std::uint64_t> abandoned_at_;  // The number of the last page before a refused cursor.
};

}  // namespace

void list_keys(Run& run, std::uint64_t seed, const std::stop_token& stop) {
  Lister lister(run, seed);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPause)) lister.list();
}

}  // namespace tidecast::torture
