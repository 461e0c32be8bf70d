#include "torture/site_clients.hpp"

#include <thread>

#include "base/types.hpp"
#include "torture/wire.hpp"

namespace tidecast::torture {
namespace {

using std::to_string;

constexpr Duration kBatchEvery = 2ms;
constexpr std::size_t kLargestBatch = 2000;
constexpr std::size_t kRepeats = 3;

std::string counter(const SiteRun& run, std::string_view name) {
  return fmt::format("{}:{}:{}", run.name, name, kNumberLayout.name);
}
std::string count_of(const SiteRun& run, std::size_t client) {
  return counter(run, fmt::format("count-{}", client));
}
std::string sum_of(const SiteRun& run, std::size_t client) {
  return counter(run, fmt::format("sum-{}", client));
}

Reply unless_severed(Reply reply) {
  if (severs(reply) || reply.is_error("NOTLIVE")) throw ConnectionLost(reply.describe());
  return reply;
}

}  // namespace

SiteWriter::SiteWriter(SiteRun& run, std::size_t client)
    : run_(run),
      progress_(run.progress[client]),
      name_(fmt::format("{}-{}", run.name, client)),
      count_(count_of(run, client)),
      sum_(sum_of(run, client)),
      random_(run.options.seed + client) {}

void SiteWriter::work(const std::stop_token& stop) {
  const double per_second = run_.options.writes_per_second / SiteRun::kClients;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
    try {
      std::optional<Connection> connection = find_primary();
      if (!connection) continue;
      resume(*connection);
      for (Instant last = Clock::now(); !stop.stop_requested(); std::this_thread::sleep_for(kBatchEvery)) {
        const Instant before = std::exchange(last, Clock::now());
        const auto due = static_cast<std::size_t>(per_second * to_seconds(last - before));
        const std::size_t next = acknowledged_.size() + 1;
        write_batch(*connection, next, next + std::min(due, kLargestBatch));
        ask_for_confirmation(*connection);
        if (random_.chance(0.1)) check_state(*connection);
      }
    } catch (const ConnectionLost&) {  // NOLINT(bugprone-empty-catch): the next connection takes over.
    }
  }
}

// It stays at its site for as long as that claims to serve.
std::optional<Connection> SiteWriter::find_primary() {
  for (const int site : {site_, 1 - site_}) {
    const std::vector<Server> nodes = run_.nodes(site);
    for (const Server& voter : std::span(nodes).first(kVoters)) {
      try {
        Connection connection(voter, run_.options.access, run_.options.timeout);
        if (Info info = connection.info(); info["role"] != "primary" || info["serving"] != "1") continue;
        connection.set_timeout(20 * run_.options.timeout);
        site_ = site;
        return connection;
      } catch (const ConnectionLost&) {
        continue;
      }
    }
  }
  return std::nullopt;
}

void SiteWriter::resume(Connection& connection) {
  // No round begins before a write is confirmed, and so no promotion may lose the layout.
  if (sent_ == 0) {
    const Reply declared = unless_severed(connection.call(kNumberLayout.declaration(1)));
    if (declared.type != ':') complain(Promise::protocol, "LAYOUT gave " + declared.describe());
  }
  // Any holder is its own claim, unless a promotion has lost that.
  claim_ = holder_in(unless_severed(connection.call({"CLAIM", name_, "0"})));
  const Reply reply = unless_severed(connection.call({"LASTONCE", name_}));
  const auto last = static_cast<std::size_t>(reply.number);
  if (reply.type != ':' || last > sent_)
    complain(Promise::once, fmt::format("LASTONCE gave {} after request {}", reply.describe(), sent_));
  if (last < confirmed_) {
    complain(Promise::confirmed, fmt::format("LASTONCE is {}, but request {} was confirmed as write {}", last,
                                             confirmed_, acknowledged_[confirmed_ - 1]));
  }
  const std::size_t kept = std::min(last, acknowledged_.size());
  const std::span lost = std::span(acknowledged_).subspan(kept);
  if (!lost.empty()) {
    expect_discarded(connection, lost.front());
    expect_discarded(connection, lost.back());
  }
  run_.add({kept == 0 ? 0 : acknowledged_[kept - 1], {lost.begin(), lost.end()}});
  lost_.insert(lost_.end(), lost.begin(), lost.end());
  acknowledged_.resize(kept);
  awaited_ = {};
  if (kept >= kRepeats) write_batch(connection, kept - kRepeats + 1, kept);
}

void SiteWriter::expect_discarded(Connection& connection, std::uint64_t number) const {
  const Reply read = connection.call({"READAFTER", to_string(number), name_});
  if (read.is_error("STALE") || read.is_error("BEHIND")) throw ConnectionLost(read.describe());
  const Reply wait = connection.call({"WAITREMOTE", to_string(number), "0"});
  if (!read.is_error("ERR DISCARDED") || wait.type != '-') {
    complain(Promise::promotion, fmt::format("write {} is lost, yet READAFTER gave {}, and WAITREMOTE {}",
                                             number, read.describe(), wait.describe()));
  }
}

void SiteWriter::write_batch(Connection& connection, std::size_t first, std::size_t last) {
  const Instant sent = Clock::now();
  sent_ = std::max(sent_, last);
  for (std::size_t request = first; request <= last; ++request) {
    const std::string number = to_string(request);
    Command write{"WRITE", "ONCE", name_, number, "CLAIM", to_string(claim_)};
    for (const auto& [key, delta] :
         {std::pair(count_, std::string("1")), {sum_, number}, {counter(run_, "pool"), "-" + number}}) {
      if (request == 1) write.insert(write.end(), {"DEFAULTINT", key, "0"});
      write.insert(write.end(), {"ADD", key, "value", delta});
    }
    connection.queue(write);
  }
  for (std::size_t request = first; request <= last; ++request) {
    const Reply reply = unless_severed(connection.receive());
    const auto number = static_cast<std::uint64_t>(reply.number);
    const auto describe = [&] { return fmt::format("request {} got {}", request, reply.describe()); };
    if (reply.type != ':') complain(Promise::protocol, describe());
    run_.on_served(site_, sent, "a write");
    if (request <= acknowledged_.size()) {
      if (number != acknowledged_[request - 1])
        complain(Promise::once, fmt::format("{}, but first {}", describe(), acknowledged_[request - 1]));
      continue;
    }
    if (!acknowledged_.empty() && number <= acknowledged_.back())
      complain(Promise::linearizable, fmt::format("{}, after {}", describe(), acknowledged_.back()));
    acknowledged_.push_back(number);
    const Instant before = std::exchange(answered_, Clock::now());
    if (answered_ - before > progress_.longest_pause.load()) progress_.longest_pause = answered_ - before;
    progress_.acknowledged = sent;
  }
}

void SiteWriter::check_state(Connection& connection) {
  const Reply reply = connection.call({"READINT", count_, "0", sum_, "0"});
  if (reply.items.size() != 3) return;
  const auto count = static_cast<std::size_t>(reply.items[1].number);
  if (count < acknowledged_.size() || count > sent_ ||
      std::cmp_not_equal(reply.items[2].number, count * (count + 1) / 2)) {
    complain(Promise::durable, fmt::format("after {} requests, of which {} were acknowledged, it read {}",
                                           sent_, acknowledged_.size(), reply.describe()));
  }
}

// The answer covers every write up to its number.
void SiteWriter::ask_for_confirmation(Connection& connection) {
  if (awaited_.first <= confirmed_) awaited_ = {acknowledged_.size(), progress_.acknowledged};
  const Reply reply = connection.call({"WAITREMOTE", to_string(acknowledged_.at(confirmed_)), "0"});
  if (reply.is_error("DISCARDED")) complain(Promise::durable, "WAITREMOTE gave " + reply.describe());
  if (reply.type != ':') return;
  const auto covered = std::ranges::upper_bound(acknowledged_, static_cast<std::uint64_t>(reply.number));
  confirmed_ = std::max<std::size_t>(confirmed_ + 1, covered - acknowledged_.begin());
  if (awaited_.first <= confirmed_) progress_.confirmed = awaited_.second;
}

std::vector<std::uint64_t> SiteWriter::numbers() const {
  std::vector<std::uint64_t> all = acknowledged_;
  all.insert(all.end(), lost_.begin(), lost_.end());
  return all;
}

void SiteWriter::complain(Promise promise, const std::string& text) const {
  throw Violation{promise, {fmt::format("client {} at site {}: {}", name_, "ab"[site_], text)}};
}

void read_at_site(SiteRun& run, int site, const std::stop_token& stop) {
  Command read{"READINT", counter(run, "pool"), "0"};
  for (std::size_t client = 0; client < SiteRun::kClients; ++client)
    read.insert(read.end(), {sum_of(run, client), "0"});
  for (Random random(~run.options.seed + site); !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
    try {
      const std::vector<Server> nodes = run.nodes(site);
      Connection connection(nodes[random.below(nodes.size())], run.options.access, run.options.timeout);
      for (int left = 20; left > 0; --left, std::this_thread::sleep_for(1ms)) {
        const Instant sent = Clock::now();
        const Reply reply = connection.call(read);
        if (reply.items.empty()) continue;
        run.on_served(site, sent, "a read");
        std::int64_t sum = 0;
        for (const Reply& value : std::span(reply.items).subspan(1))
          sum += value.type == ':' ? value.number : 0;
        if (sum != 0) throw Violation{Promise::atomic, {"the sums and the pool are " + reply.describe()}};
        ++run.reads;
      }
    } catch (const ConnectionLost&) {
      continue;
    }
  }
}

}  // namespace tidecast::torture
