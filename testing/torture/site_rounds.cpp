#include "torture/site_rounds.hpp"

#include <fmt/ranges.h>

#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/types.hpp"

namespace tidecast::torture {
namespace {

constexpr std::size_t kStepsShown = 24;
constexpr std::uint64_t kLeastJump = std::uint64_t{1} << 40;
// For the live primary to hear its own voters again, and then to ask the warm one.
constexpr Duration kTimeToAssure = 100ms;

}  // namespace

struct SiteRounds::Script {
  std::string_view name;
  void (SiteRounds::*play)();
  bool needs_strict = false;
};

std::span<const SiteRounds::Script> SiteRounds::scripts() {
  static constexpr auto kScripts = std::to_array<Script>({
      {"switch", &SiteRounds::switch_over},
      {"broken-switch", &SiteRounds::broken_switch},
      {"bad-link", &SiteRounds::bad_link},
      {"site-fail-overs", &SiteRounds::fail_overs},
      {"power-cut", &SiteRounds::power_cut},
      {"site-loss", &SiteRounds::site_loss},
      {"cut-and-promote", &SiteRounds::cut_and_promote, true},
  });
  return kScripts;
}

std::vector<std::string> SiteRounds::names() {
  std::vector<std::string> all(scripts().size());
  std::ranges::transform(scripts(), all.begin(), &Script::name);
  return all;
}

SiteRounds::SiteRounds(SiteRun& run, const std::filesystem::path& dir, std::stop_token failed)
    : run_(run),
      both_(dir),
      labs_{LabCommand(dir / "a"), LabCommand(dir / "b")},
      failed_(std::move(failed)),
      random_(run.options.seed) {
  for (const int site : {0, 1}) find_nodes(site);
  Info first = await_primary(0);
  if (first["site_bond"] != "paired") fail("the sites must be paired first");
  live_ = first["site_role"] == "warm" ? 1 : 0;
  is_strict_ = first["site_strict"] == "1";
}

void SiteRounds::play(const std::vector<std::string>& only) {
  std::vector<Script> deck;
  for (const Script& script : scripts()) {
    if ((only.empty() || std::ranges::count(only, script.name) > 0) && (is_strict_ || !script.needs_strict))
      deck.push_back(script);
  }
  for (const std::string& name : only) {
    if (std::ranges::count(deck, name, &Script::name) == 0) fail("these two sites cannot stage {}", name);
  }
  recover();
  const Instant end = Clock::now() + run_.options.length();
  const std::optional<std::size_t> rounds = run_.options.rounds;
  for (; rounds ? played_ < *rounds : Clock::now() < end; ++played_) {
    const std::size_t at = played_ % deck.size();
    std::swap(deck[at], deck[at + random_.below(deck.size() - at)]);
    linger(200ms);
    note(fmt::format("round {}", deck[at].name));
    (this->*deck[at].play)();
    recover();
  }
}

void SiteRounds::switch_over() {
  for (SiteRun::Progress& client : run_.progress) client.longest_pause = Duration{};
  run_.allow(1 - live_);
  operate(live_, {"switch"});
  run_.forbid(std::exchange(live_, 1 - live_));
  await_clients(&SiteRun::Progress::acknowledged);
  Duration& longest = times_["switches paused writers for"].emplace_back();
  for (const SiteRun::Progress& client : run_.progress)
    longest = std::max(longest, client.longest_pause.load());
}

void SiteRounds::broken_switch() {
  const int struck = static_cast<int>(random_.below(2));
  const std::string victim = await_primary(struck)["node"], server = await_primary(live_)["address"];
  run_.allow(1 - live_);
  note("a switch begins");
  // It may fail, or leave its outcome open.
  const auto order =
      std::async(std::launch::async, [&] { run_tidecast({"site", "switch", "--server", server}); });
  linger(60ms);
  switch (random_.below(3)) {
    case 0: link("cut"); break;
    case 1: command(struck, "kill " + victim); break;
    default: command(struck, "power off");
  }
  linger(1s);
  link("heal");
  command(struck, "power on");
  order.wait();
  await_clients(&SiteRun::Progress::confirmed);
  live_ = await_primary(0)["site_role"] == "warm" ? 1 : 0;
}

void SiteRounds::bad_link() {
  const std::uint64_t up = 50 + random_.below(500), down = 20 + random_.below(700);
  const std::array<std::string, 3> faults{"cut", "lossy --drop 0.05",
                                          fmt::format("flap --up {}ms --down {}ms", up, down)};
  link(faults[random_.below(faults.size())]);
  linger(4s);
  link("heal");
  const Instant healed = Clock::now();
  await_clients(&SiteRun::Progress::confirmed);
  times_["links healed in"].push_back(Clock::now() - healed);
}

void SiteRounds::fail_overs() {
  const int first = static_cast<int>(random_.below(2));
  for (const int site : {first, 1 - first, first}) {
    command(site, (random_.chance(0.7) ? "kill " : "pause ") + await_primary(site)["node"]);
    if (random_.chance(0.5)) await_clients(&SiteRun::Progress::confirmed);
  }
  await_clients(&SiteRun::Progress::confirmed);
  for (const int site : {0, 1}) command(site, "resume all");
}

// The live site, the warm one, and both, in turn.
void SiteRounds::power_cut() {
  const std::size_t turn = power_cuts_++ % 3;
  const bool cuts_live = turn != 1, cuts_warm = turn != 0;
  if (cuts_warm) command(1 - live_, "power off");
  if (cuts_live) {
    command(live_, "power off");
    run_.forbid(live_);
    link("cut");
    command(live_, "power on");
    await("held", [&] { return primary(live_)["site_role"] == "held"; });
  }
  linger(500ms);
  run_.allow(live_);
}

void SiteRounds::site_loss() {
  // The warm site must have synced all that it has confirmed.
  const bool cuts_both = promotions_ % 3 == 1;
  if (cuts_both) command(1 - live_, "power off");
  command(live_, "power off");
  link("cut");
  if (cuts_both) command(1 - live_, "power on");
  promote();
}

void SiteRounds::cut_and_promote() {
  link("cut");
  promote();
}

// A strict pair may ask for the statement only if the primary here is too new to have heard the pairing
// stand.
std::string SiteRounds::order_promotion() {
  const std::string statement = "--other-site-is-stopped";
  try {
    if (is_strict_) return operate(live_, {"promote"});
  } catch (const Error& refusal) {
    if (std::string_view(refusal.what()).find(statement) == std::string_view::npos) throw;
    const bool has_heard = std::ranges::all_of(
        run_.progress, [&](const auto& client) { return client.confirmed.load() > met_ + kTimeToAssure; });
    if (has_heard && await_primary(live_).at("epoch") == warm_epoch_)
      throw Violation{Promise::promotion, {fmt::format("it needed no statement, yet {}", refusal.what())}};
  }
  return operate(live_, {"promote", statement});
}

void SiteRounds::promote() {
  const int old = std::exchange(live_, 1 - live_);
  ++promotions_;
  await_primary(live_);
  run_.allow(live_);
  const Instant began = Clock::now();
  const std::string said = order_promotion();
  run_.forbid(old);
  await_clients(&SiteRun::Progress::acknowledged);
  times_["promotions took"].push_back(Clock::now() - began);

  constexpr std::string_view kLead = "The last write kept is ";
  const std::size_t at = said.find(kLead);
  if (at == std::string::npos) throw Violation{Promise::promotion, {"it names no write: " + said}};
  take_back(old, std::stoull(said.substr(at + kLead.size())));
}

void SiteRounds::take_back(int old, std::uint64_t kept) {
  const std::vector<std::uint64_t> lost = judge_losses(kept);
  command(old, "power on");
  await_primary(old);
  linger(200ms);
  link("heal");
  await("yielded", [&] { return primary(old)["site_role"] == "yielded"; });

  std::set<std::uint64_t> listed;
  std::istringstream lines(operate(old, {"lost", "--json"}));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('{')) listed.insert(nlohmann::json::parse(line).at("seq").get<std::uint64_t>());
  }
  if (!listed.empty() && *listed.begin() <= kept)
    throw Violation{Promise::promotion,
                    {fmt::format("`site lost` lists write {}, which was kept", *listed.begin())}};
  for (const std::uint64_t number : lost) {
    if (!listed.contains(number))
      throw Violation{Promise::promotion, {fmt::format("`site lost` does not list write {}", number)}};
  }
  command(old, is_strict_ ? "seed --strict yes" : "seed --strict no");
  find_nodes(old);
}

void SiteRounds::recover() {
  run_.forbid(1 - live_);
  link("heal");
  for (const int site : {0, 1}) command(site, "power on");
  warm_epoch_ = await_primary(1 - live_).at("epoch");
  await_clients(&SiteRun::Progress::confirmed);
  met_ = Clock::now();
  for (const int site : {0, 1})
    command(site, fmt::format("wait all --timeout {}ms", run_.options.recovery / 1ms));
  judge_losses(std::nullopt);
}

std::vector<std::uint64_t> SiteRounds::judge_losses(std::optional<std::uint64_t> kept) {
  std::vector<std::uint64_t> all;
  for (const auto& [last_kept, lost] : run_.take_resumptions()) {
    if (!lost.empty() && lost.front() <= kept.value_or(UINT64_MAX)) {
      throw Violation{Promise::durable,
                      {fmt::format("write {} is gone, and no promotion gave it up", lost.front())}};
    }
    if (kept && last_kept > *kept && last_kept < *kept + kLeastJump) {
      throw Violation{Promise::promotion,
                      {fmt::format("it named write {}, but also kept {}", *kept, last_kept)}};
    }
    all.insert(all.end(), lost.begin(), lost.end());
  }
  return all;
}

void SiteRounds::expect_equal_states() {
  std::set<std::pair<std::int64_t, std::string>> states;
  await("at one number on every node", [&] {
    states.clear();
    for (const int site : {0, 1}) {
      for (const Server& node : run_.nodes(site)) {
        const Reply reply = Connection(node, run_.options.access, run_.options.recovery).call({"STATEHASH"});
        if (reply.items.size() != 2) return false;
        states.emplace(reply.items[0].number, reply.items[1].describe());
      }
    }
    return states.begin()->first == states.rbegin()->first;
  });
  if (states.size() > 1)
    throw Violation{Promise::unique_numbers, {fmt::format("the final states are {}", states)}};
}

std::string SiteRounds::summary() const {
  std::string text = fmt::format("  {} rounds, {}\n", played_, is_strict_ ? "strict" : "not strict");
  for (auto [what, times] : times_) {
    std::ranges::sort(times);
    text += fmt::format("  {} {} {} ms as a median, and {} ms at most\n", times.size(), what,
                        times[times.size() / 2] / 1ms, times.back() / 1ms);
  }
  return text;
}

void SiteRounds::find_nodes(int site) {
  std::vector<Server> nodes;
  for (const LabNode& node : labs_[site].status()) nodes.emplace_back(node.address);
  run_.set_nodes(site, std::move(nodes));
}

Info SiteRounds::primary(int site) const {
  for (const Server& node : run_.nodes(site)) {
    try {
      Info info = Connection(node, run_.options.access, run_.options.timeout).info();
      if (info["role"] == "primary" && info["current"] == "1") return info;
    } catch (const ConnectionLost&) {
      continue;
    }
  }
  return {};
}

Info SiteRounds::await_primary(int site) {
  Info info;
  await("led", [&] { return !(info = primary(site)).empty(); });
  return info;
}

void SiteRounds::await(std::string_view goal, const std::function<bool()>& is_reached) {
  for (const Instant limit = Clock::now() + run_.options.recovery; !is_reached();
       std::this_thread::sleep_for(5ms)) {
    if (failed_.stop_requested()) fail("a client has failed");
    if (Clock::now() > limit)
      throw Violation{Promise::recovers, {fmt::format("the sites are still not {}", goal)}};
  }
}

void SiteRounds::await_clients(std::atomic<Instant> SiteRun::Progress::* step) {
  const Instant since = Clock::now();
  await(step == &SiteRun::Progress::confirmed ? "confirming writes" : "acknowledging writes", [&] {
    return std::ranges::all_of(run_.progress,
                               [&](const auto& client) { return (client.*step).load() > since; });
  });
}

std::string SiteRounds::operate(int site, std::vector<std::string> words) {
  words.insert(words.begin(), "site");
  note(fmt::format("{}: {}", "ab"[site], fmt::join(words, " ")));
  words.insert(words.end(), {"--server", await_primary(site)["address"]});
  return run_tidecast(words);
}

void SiteRounds::command(int site, const std::string& words) {
  for (const LabNode& node : words == "power on" ? labs_[site].status() : std::vector<LabNode>()) {
    if (!node.up && node.ended != "signal 9")
      throw Violation{Promise::survives,
                      {fmt::format("a node ended with {}; see {}", node.ended, node.log.string())}};
  }
  note(fmt::format("{}: {}", "ab"[site], words));
  labs_[site].run(words);
}

void SiteRounds::link(const std::string& words) {
  note("link " + words);
  both_.run("link " + words);
}

void SiteRounds::note(std::string step) {
  if (failed_.stop_requested()) fail("a client has failed");
  step = fmt::format("{:.3f} {}", to_seconds(Clock::now().time_since_epoch()), step);
  if (run_.options.prints_faults) fmt::print(stderr, "{}\n", step);
  steps_.push_back(std::move(step));
  if (steps_.size() > kStepsShown) steps_.pop_front();
}

void SiteRounds::linger(Duration longest) {
  std::this_thread::sleep_for(Duration(random_.below(longest.count())));
}

}  // namespace tidecast::torture
