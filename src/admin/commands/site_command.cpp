// The operator's side of two sites. See docs/guide/two-sites.md.
#include <fmt/ranges.h>

#include <csignal>

#include "base/say.hpp"
#include "bulk/changes.hpp"
#include "bulk/lost_writes.hpp"
#include "bulk/primary.hpp"
#include "bulk/resends.hpp"
#include "cli/answer.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "status/json.hpp"
#include "status/screen.hpp"

namespace tidecast::cli {
namespace {

using status::Sites;

constexpr Duration kPatience = 10s;

// The cluster that the options name, through its fail-overs.
class Site {
 public:
  explicit Site(const ServerOptions& options, client::Prefer site = client::Prefer::live)
      : Site(options.server(site), options.access()) {}
  Site(const std::string& server, const client::Access& access) : cluster_({server}, access) {
    cluster_.connect(cluster_.servers().front());
  }

  client::Fields info() {
    try {
      if (primary_) {
        if (client::Fields info = primary_->info(); info.text("role") == "primary") return info;
      }
    } catch (const client::ConnectionLost&) {
      primary_.reset();
    }
    return bulk::ask_primary(cluster_, Clock::now() + kPatience, [&](client::Connection& primary) {
      return primary_.emplace(std::move(primary)).info();
    });
  }

  static Sites read(const client::Fields& info) {
    const std::optional<Sites> sites = Sites::read(info);
    if (!sites) fail("this cluster has no second site, since its primary has no site.partner setting");
    return *sites;
  }

  // Returns the last state that it saw.
  Sites wait_until(const std::function<bool(const Sites&)>& is_reached) {
    for (const Instant limit = Clock::now() + kPatience;; std::this_thread::sleep_for(5ms)) {
      Sites sites = read(info());
      if (is_reached(sites) || Clock::now() > limit) return sites;
    }
  }
  Sites state() {
    return wait_until([](const Sites&) { return true; });
  }

  // It is never sent again, since a second switch could undo the first.
  void order(client::Connection::Words words) try {
    info();
    client::Connection& primary = primary_.value();
    const std::string ticket(primary.call({"TICKET"}).text);
    std::vector<std::string_view> command(words);
    command.insert(command.end(), {"TICKET", ticket});
    primary.call_words(command);
  } catch (const client::ConnectionLost& loss) {
    fail("{}. `tidecast site status` shows whether the command took effect", loss.what());
  } catch (const client::Rejected& refusal) {
    const std::string_view text = refusal.what();
    fail("{}", text.starts_with("ERR ") ? text.substr(4) : text);
  }

 private:
  client::Cluster cluster_;
  std::optional<client::Connection> primary_;
};

// Throws if waiting cannot help.
void expect_copying(const Sites& sites) {
  if (sites.role != "paired" && sites.role != "held") fail("this site has meanwhile become {}", sites.role);
  if (sites.is_stranded || sites.differs || sites.needed_capacity > 0)
    fail("the partner, {}, cannot catch up. {}", sites.partner, fmt::join(status::warnings(sites), " "));
}

// What the partner once confirmed says nothing of today, so it must also answer while this waits.
void await_partner(Site& site) {
  const std::uint64_t wanted = site.info().number("newest_logged_seq");
  const Instant began = Clock::now();
  for (Instant told = began, heard = began;; std::this_thread::sleep_for(5ms)) {
    const Instant asked = Clock::now();
    const client::Fields info = site.info();
    const Sites sites = Site::read(info);
    expect_copying(sites);
    if (sites.other && sites.other->cluster == sites.partner)
      heard = std::max(heard, asked - std::chrono::milliseconds(sites.other->silence_ms + 1));
    if (heard > began && info.number("site_confirmed_seq") >= wanted) {
      return fmt::print("Paired with {}, which has every write up to {}, and can now be promoted.\n",
                        sites.partner, info.number("site_confirmed_seq"));
    }
    if (asked > heard + kPatience) {
      fail("the partner, {}, does not answer, so no site is known to be able to take over{}{}", sites.partner,
           sites.trouble.empty() ? "" : ": ", sites.trouble);
    }
    if (asked < told + 2s) continue;
    if (heard > std::exchange(told, asked)) {
      say("Waiting for the partner, which lacks {} writes. It cannot be promoted yet.\n",
          info.number("site_lacking_writes"));
    } else {
      say("Waiting for the partner, {}, to answer.\n", sites.partner);
    }
  }
}

void pair(Site site, bool is_strict) {
  const Sites before =
      site.wait_until([](const Sites& now) { return now.role != "alone" || now.hears_any(); });
  if (before.role == "alone" && !before.hears_any() && !before.trouble.empty())
    fail("nothing was paired, since no other site answers: {}", before.trouble);
  // Running it again only waits again.
  if (before.role != "paired" || before.is_strict != is_strict)
    site.order({"SITE", "PAIR", is_strict ? "STRICT" : "LOOSE"});

  await_partner(site);
}

void switch_over(Site site) {
  const std::uint64_t moves = site.state().moves;
  site.order({"SITE", "SWITCH"});
  const auto has_opened = [&](const Sites& now) { return now.moves > moves && now.bond == "paired"; };
  const Sites after = site.wait_until(has_opened);
  if (!has_opened(after)) {
    fail(
        "this site is now warm, and the other has every write, but has not been seen to serve. It does so by "
        "itself once the two hear each other: see `tidecast site status` at both");
  }
  fmt::print("Switched with no loss. {} is live, and this site is warm.\n", after.partner);
}

void promote(Site site, bool is_other_stopped) {
  const std::uint64_t moves = site.state().moves;
  is_other_stopped ? site.order({"SITE", "PROMOTE", "STOPPED"}) : site.order({"SITE", "PROMOTE"});
  const Sites after =
      site.wait_until([&](const Sites& now) { return now.moves > moves && now.closed.empty(); });
  if (after.moves <= moves) fail("the promotion is logged, but not yet applied: see `tidecast status`");
  fmt::print(
      "This site is live, and alone. The last write kept is {}.\nAny later write of {} is lost here. Keep "
      "that "
      "site's folders, since `tidecast site lost` can list those writes from them.\n",
      after.kept_seq, after.partner);
}

// The list may also name the promoted site, which any other command would prefer.
std::string find_yielded(const ServerOptions& options) {
  client::Cluster named(options.servers(), options.access());
  for (const std::string& server : options.servers()) {
    try {
      const client::Fields info = named.connect(server).info();
      if (info.text("site_role") == "yielded" &&
          info.text("book_id") ==
              client::choose_server(options.servers(), options.access()).identity.site.book)
        return server;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the usual choice reports it.
    }
  }
  return options.server();
}

bulk::ChangesOptions lost_at_site(const ServerOptions& server) {
  const std::string yielded = find_yielded(server);
  const client::Fields info = Site(yielded, server.access()).info();
  if (info.text("site_role") != "yielded") {
    fail(
        "only a site that has yielded knows its lost writes, and this one is {}. If the old site cannot hear "
        "the promoted one, stop its voters, and give three or more of their folders with --survivor, and the "
        "number that `site promote` printed with --kept",
        info.text("site_role"));
  }
  const Sequence kept{info.number("site_kept_seq")};
  if (kept.value > info.number("newest_logged_seq")) {
    fail(
        "a later promotion has hidden what the first one kept. Stop this site's voters, and give three or "
        "more of "
        "their folders with --survivor, and the number that the first `site promote` printed with --kept");
  }
  say("The other site kept the writes up to {}. These came after it:\n", kept.value);
  return {.servers = {yielded}, .access = server.access(), .from = kept.next(), .lists_lost_writes = true};
}

bulk::ChangesOptions lost_in_folders(const CLI::Option& survivors, Sequence kept) {
  std::map<NodeId, std::filesystem::path> folders;
  for (const std::string_view pair : survivors.results()) {
    const std::size_t equals = pair.find('=');
    const auto voter = parse_whole<NodeId>(pair.substr(0, equals));
    if (equals == std::string_view::npos || !voter || *voter >= kVoters)
      fail("--survivor takes NODE=DIR, with a voter from 0 to 4, not {:?}", pair);
    if (!folders.emplace(*voter, pair.substr(equals + 1)).second) fail("voter {} is named twice", *voter);
  }
  const std::filesystem::path folder = bulk::folder_with_lost_writes(folders, kept);
  say("These came after write {}, by {}:\n", kept.value, folder.string());
  return {.log = folder, .from = kept.next(), .shows_uncommitted = true, .lists_lost_writes = true};
}

// No write that its client may have sent again is listed as if it were known to be lost.
void list_lost(bulk::ChangesOptions lost, const bulk::ChangesOptions& promoted,
               std::span<const std::string> library_names) {
  std::optional<bulk::Resends> resends;
  if (!promoted.servers.empty() || !promoted.log.empty())
    resends.emplace(lost, promoted, lost.from.value() - 1, library_names);
  std::size_t marked = 0;
  lost.marker = [&](const writes::Write& write) -> std::optional<bulk::Mark> {
    if (!write.once) return std::nullopt;
    const std::optional<bulk::Mark> mark = resends ? resends->mark(write.sequence) : bulk::Mark{"unchecked"};
    marked += mark.has_value();
    return mark;
  };
  bulk::OutputFile output("-", false);
  bulk::print_changes(lost, output);
  if (marked == 0) return;
  if (resends) {
    say("{} of these are marked. Send none again that is resent_as another, since its client has done so. "
        "For one "
        "that is maybe_resent_as another, ask its client's own records.\n",
        marked);
  } else {
    say("warning: {} of these are marked unchecked, since their clients may have sent them to the promoted "
        "site "
        "already. Send none of them again until you have run this with --promoted or --promoted-log.\n",
        marked);
  }
}

void set_up_status(CLI::App& app) {
  const ServerOptions server(app);
  const CLI::Option* json = app.add_flag("--json")->description("Print one JSON object");
  app.callback([=] {
    const Sites sites = Site(server).state();
    answer("{}", *json ? status::to_json(sites) + "\n" : status::to_screen(sites));
  });
}

void set_up_pair(CLI::App& app) {
  const ServerOptions server(app);
  const CLI::Option* strict =
      app.add_option("--strict",
                     "Whether the live site stops while it cannot hear its partner. It has no default")
          ->check(CLI::IsMember({"yes", "no", "true", "false"}));
  app.callback([=] {
    if (!*strict) {
      fail(
          "two sites cannot tell death from a cut link, so choose what the live site does when it loses its "
          "partner:\n"
          "  --strict yes  It stops serving within 3 s, so that it has closed before any promotion. A cut "
          "link "
          "then stops trading.\n"
          "  --strict no   It goes on. If the partner is promoted meanwhile, both sites approve trades.");
    }
    pair(Site(server), strict->as<bool>());
  });
}

void set_up_switch(CLI::App& app) {
  app.callback([server = ServerOptions(app)] { switch_over(Site(server)); });
}

void set_up_promote(CLI::App& app) {
  const ServerOptions server(app);
  const CLI::Option* stated =
      app.add_flag("--other-site-is-stopped")
          ->description("State that the other site is stopped, and that nobody has ended the pairing there")
          ->disable_flag_override();
  app.callback([=] { promote(Site(server, client::Prefer::warm), !stated->empty()); });
}

void set_up_alone(CLI::App& app) {
  const ServerOptions server(app);
  const CLI::Option* stated =
      app.add_flag("--partner-is-never-promoted")
          ->description("State that the partner has not been promoted, and never will be")
          ->disable_flag_override();
  app.callback([=] {
    if (!*stated) {
      fail(
          "nothing was changed. If the partner has been promoted, or ever is, both sites would approve "
          "trades, "
          "and this one's would be lost. Only once you have made sure that it cannot be, state that with "
          "--partner-is-never-promoted");
    }
    Site(server).order({"SITE", "ALONE", "NEVERPROMOTED"});
    fmt::print(
        "This site is live, and alone. Until it is paired again, no other site can take over from it.\n");
  });
}

void set_up_lost(CLI::App& app) {
  const ServerOptions server(app);
  const CLI::Option* json = app.add_flag("--json")->description("Print one JSON object for each write");
  CLI::Option* survivors =
      app.add_option("--survivor", "Read stopped voters' folders, not a server. Give three or more")
          ->type_name("NODE=DIR")
          ->take_all();
  CLI::Option* kept =
      app.add_option("--kept", "The last write that `site promote` kept")->type_name("SEQ")->needs(survivors);
  survivors->needs(kept);
  const auto promoted = std::make_shared<bulk::ChangesOptions>();
  app.add_option("--promoted", promoted->servers,
                 "Nodes of the promoted site, to mark the writes that were resent")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  app.add_option("--promoted-log", promoted->log,
                 "That site's archive, for the part of its log that its nodes no longer have")
      ->type_name("DIR");
  const CLI::Option* library_names =
      app.add_option(
             "--library-name",
             "State that only Tidecast's libraries write under this name, like desk-*. It may be repeated")
          ->type_name("NAME")
          ->take_all();
  app.callback([=] {
    std::signal(SIGPIPE, SIG_DFL);  // For `| head`.
    bulk::ChangesOptions lost =
        *survivors ? lost_in_folders(*survivors, {whole_number(*kept)}) : lost_at_site(server);
    lost.as_json = !json->empty();
    lost.promoted = promoted->servers;
    promoted->access = server.access();
    list_lost(std::move(lost), *promoted, library_names->results());
  });
}

const Command kSite("site", "Pair two sites, and move between them",
                    [](CLI::App& app) { app.require_subcommand(1); });
const Command kStatus("site status", "Show this site's role, and what the copy lacks", set_up_status);
const Command kPair("site pair", "At the live site: make the warm copy its partner", set_up_pair);
const Command kSwitch("site switch", "At the live site: swap the roles, with no loss", set_up_switch);
const Command kPromote("site promote",
                       "At the warm site, after a disaster: go live without the writes that it lacks",
                       set_up_promote);
const Command kAlone("site alone", "At the live site: drop the partner", set_up_alone);
const Command kLost("site lost", "At a site that has yielded: print the writes that the promotion lost",
                    set_up_lost);

}  // namespace
}  // namespace tidecast::cli
