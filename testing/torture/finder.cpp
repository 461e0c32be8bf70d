#include "torture/finder.hpp"

#include <thread>
#include <tidecast/reader.hpp>

#include "groups/page_end.hpp"
#include "table/spans.hpp"

namespace tidecast::torture {
namespace {

constexpr Duration kPause = 10ms;
// The keys of all runs are one group of the first. In the second, each is alone.
constexpr std::string_view kByRoot = "?:*", kByRest = "*:?";

struct Question {
  std::string pattern, part, from;
  std::uint64_t page = 0;  // The number that goes with `from`.
};

struct Page {
  std::uint64_t sequence = 0;
  bool has_more = false;
  std::vector<std::pair<std::string, std::string>> members;
};

class Finder {
 public:
  Finder(Run& run, std::uint64_t seed)
      : run_(run), lane_(run.history.new_lane()), random_(seed), connections_(run.options.servers.size()) {
    for (const auto& table : run.options.tables) readers_.push_back(Reader::open(table));
    // The sessions' keys are left out, since each is checked only together with its head.
    for (Key key = 0; key < kFirstSession; ++key) keys_.emplace(key_name(run.name, key), key);
  }

  void find() {
    const std::string name = key_name(
        run_.name, random_.chance(0.5) ? random_.below(kFirstSession) : kFirstRecord + random_.below(8));
    Question question = random_.chance(0.3) ? Question{std::string(kByRoot), std::string(kRoot),
                                                       random_.chance(0.9) ? name : ""}
                                            : Question{std::string(kByRest), name.substr(kRoot.size() + 1)};
    const std::uint16_t node = next_node();
    Operation read{{.kind = Kind::read,
                    .node = node,
                    .local = static_cast<std::uint16_t>(!readers_.empty() && random_.chance(0.5)),
                    .detail = Facts::kGroupPage,
                    .after = random_.chance(0.5) ? run_.acknowledged.load() : 0,
                    .sent = lane_.open()}};
    if (!question.from.empty()) question.page = std::max(read.after, last_discarded_);
    if (const auto page = read.local != 0 ? fetch_locally(read, question) : fetch_over_resp(read, question)) {
      read.done = Clock::now();
      const auto end = page->has_more ? keys_.upper_bound(page->members.back().first) : keys_.end();
      question.pattern == kByRoot ? record(std::move(read), *page, {keys_.upper_bound(question.from), end})
                                  : record(std::move(read), *page, keys_.equal_range(name));
    }
    check_refusals(node);
    lane_.settle();
  }

 private:
  using Keys = std::map<std::string, Key>;

  std::uint16_t next_node() {
    if (random_.chance(0.3)) return run_.primary;
    const int watched = run_.watched;
    return watched != Run::kNobody && random_.chance(0.5) ? watched : random_.below(connections_.size());
  }

  std::optional<Page> fetch_locally(const Facts& read, const Question& question) {
    const GroupPage found = readers_[read.node].find(
        question.pattern, {question.part},
        groups::PageEnd{question.from, run_.number(question.page)}.to_cursor(), run_.number(read.after));
    if (found.reason == "bad_cursor" && !question.from.empty()) return note_refusal(read, question);
    if (found.refusal == Refusal::invalid) complain(fmt::format("a find was refused as {}", found.reason));
    if (!found) return std::nullopt;
    Page page{found.sequence, !found.cursor.empty()};
    for (std::size_t at = 0; at < found.keys.size(); ++at)
      page.members.emplace_back(found.keys[at], found.values[at].value_or(""));
    return page;
  }

  std::optional<Page> fetch_over_resp(const Facts& read, const Question& question) {
    std::optional<Connection>& connection = connections_[read.node];
    Reply reply;
    try {
      if (!connection) connection = run_.connect(read.node);
      reply = connection->call({"FIND", "AFTER", run_.word(read.after), "FROM", question.from, "PAGE",
                                run_.word(question.page), question.pattern, question.part});
    } catch (const ConnectionLost&) {
      connection.reset();
      return std::nullopt;
    }
    if (reply.is_error("ERR BADCURSOR numbers") && !question.from.empty())
      return note_refusal(read, question);
    if (reply.is_error("STALE") || reply.is_error("BEHIND") || reply.is_error("NOINDEX") ||
        reply.is_error("ERR DISCARDED"))
      return std::nullopt;
    const std::vector<Reply>& items = reply.items;
    if (items.empty() || items.size() % 2 != 0 || (items.size() == 2 && items[1].number != 0)) {
      complain(fmt::format("node {} answered {} to FIND", read.node, reply.describe()));
      return std::nullopt;
    }
    Page page{static_cast<std::uint64_t>(items[0].number), items[1].number != 0};
    for (std::size_t at = 2; at < items.size(); at += 2)
      page.members.emplace_back(items[at].text.value_or(""), items[at + 1].text.value_or(""));
    return page;
  }

  std::nullopt_t note_refusal(const Facts& read, const Question& question) {
    refused_after_[read.node] = std::max(refused_after_[read.node], question.page);
    return std::nullopt;
  }

  // A key is refused only if numbers were discarded after the one that came with it, so the node must list
  // such numbers as soon as it can be asked.
  void check_refusals(std::uint16_t node) try {
    if (!refused_after_.contains(node)) return;
    if (!connections_[node]) connections_[node] = run_.connect(node);
    const Reply reply = connections_[node].value().call({"DISCARDS"});
    if (reply.is_error("STALE") || reply.is_error("BEHIND")) return;
    const std::uint64_t refused = refused_after_.extract(node).mapped();
    if (reply.items.size() != 2)
      return complain(fmt::format("node {} answered {} to DISCARDS", node, reply.describe()));
    const std::string listed = reply.items[1].text.value_or("");
    std::uint64_t last = 0;
    for (Bytes spans = to_bytes(listed); const auto span = take<table::Span>(spans);) last = span->last.value;
    if (last <= refused)
      complain(fmt::format("node {} refused a group's cursor of {}, with no discard since", node, refused));
    last_discarded_ = last;
  } catch (const ConnectionLost&) {
    connections_[node].reset();
  }

  void record(Operation read, Page page, std::pair<Keys::iterator, Keys::iterator> possible) {
    std::erase_if(page.members, [&](const auto& member) {
      return !member.first.starts_with(run_.name + ':') ||
             key_named(run_.name, member.first) >= kFirstSession;
    });
    auto member = page.members.begin();
    for (const auto& [name, key] : std::ranges::subrange(possible.first, possible.second)) {
      std::optional<std::string_view> value;
      if (member != page.members.end() && member->first == name) value = member++->second;
      read.sightings.push_back(Sighting::of({key}, value));
    }
    if (member != page.members.end())
      return complain(fmt::format("a page of node {} had {:?} out of place", read.node, member->first));
    read.sequence = page.sequence;
    lane_.add(std::move(read));
    ++run_.tally.group_pages;
  }

  void complain(std::string text) { lane_.add(complaint(Promise::protocol, std::move(text))); }

  Run& run_;
  Lane& lane_;
  Random random_;
  std::vector<std::optional<Connection>> connections_;
  std::vector<Reader> readers_;
  Keys keys_;
  std::map<std::uint16_t, std::uint64_t> refused_after_;  // By node, until that is checked.
  std::uint64_t last_discarded_ = 0;                      // As the last check found.
};

}  // namespace

void find_groups(Run& run, std::uint64_t seed, const std::stop_token& stop) {
  Finder finder(run, seed);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPause)) finder.find();
}

}  // namespace tidecast::torture
