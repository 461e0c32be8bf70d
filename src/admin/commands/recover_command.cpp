#include "base/error.hpp"
#include "base/say.hpp"
#include "cli/command.hpp"
#include "cli/option_kinds.hpp"
#include "cli/server_options.hpp"
#include "disk/rebuild.hpp"
#include "disk/survivor.hpp"
#include "other_site_option.hpp"
#include "status/roll_call.hpp"
#include "status/view.hpp"

namespace tidecast::cli {
namespace {

NodeId node_number(const CLI::Option& option, std::string_view text, std::uint64_t limit) {
  const auto number = parse_whole<std::uint64_t>(text);
  if (!number || *number >= limit)
    fail("{} takes {}, and {:?} is not a number from 0 to {}", option.get_name(), option.get_type_name(),
         text, limit - 1);
  return static_cast<NodeId>(*number);
}

std::vector<NodeId> node_numbers(const CLI::Option& option) {
  std::vector<NodeId> nodes;
  for (const std::string_view run : option.results()) {
    const std::size_t dash = run.find('-');
    const NodeId first = node_number(option, run.substr(0, dash), kMaxNodes);
    const NodeId last =
        dash == std::string_view::npos ? first : node_number(option, run.substr(dash + 1), kMaxNodes);
    if (last < first) fail("{} takes a range from its lower end, unlike {:?}", option.get_name(), run);
    for (int node = first; node <= last; ++node) nodes.push_back(static_cast<NodeId>(node));
  }
  return nodes;
}

// Only the operator can tell: the cluster may have gained a replica after the last that any survivor heard.
std::vector<NodeId> all_replicas(const CLI::Option& option) {
  if (option.empty()) {
    fail(
        "a replica that joined while this voter was stopped, cut off or slow may hold writes that it lacks, "
        "and its folder cannot know of that one. List all of the cluster's plain replicas, as in --replicas "
        "5-20, or give --replicas none");
  }
  return option.results() == CLI::results_t{"none"} ? std::vector<NodeId>{} : node_numbers(option);
}

void add_folders(status::RollCall& roll, const CLI::Option& option, const std::filesystem::path& own,
                 std::map<std::uint64_t, NodeId> voters_by_folder_id) {
  std::set<std::filesystem::path> named{canonical(own)};
  for (const std::string_view pair : option.results()) {
    const std::size_t equals = pair.find('=');
    if (equals == std::string_view::npos) fail("{} takes NODE=DIR, not {:?}", option.get_name(), pair);
    const NodeId voter = node_number(option, pair.substr(0, equals), kVoters);
    const std::filesystem::path folder = pair.substr(equals + 1);
    const disk::Survivor other = disk::read_survivor(folder);
    if (!named.insert(canonical(folder)).second) fail("{} is named for two voters", folder.string());
    const bool is_copy =
        other.folder_id != 0 && voters_by_folder_id.emplace(other.folder_id, voter).first->second != voter;
    roll.add_folder(voter,
                    {other.cluster, other.held, other.tenures[voter], other.accounts_for(voter) && !is_copy});
    roll.expect(other.newest);
    roll.expect(other.replicas);
  }
}

// The usual list of servers names the lost voters too.
void add_running(status::RollCall& roll, const ServerOptions& running) {
  if (!running.is_given()) return;
  const status::Answers answers =
      status::survey_each(running.servers(), running.access(), status::take_fresh_survey);
  for (const std::string& trouble : answers.troubles) say("No answer: {}\n", trouble);
  for (const status::Survey& survey : answers.surveys) roll.add_running(survey);
  if (answers.surveys.empty()) {
    fail(
        "no --server answers, and a running replica that this folder does not know of may hold more. Name a "
        "node that runs. If none does, leave out --server, and unset TIDECAST_SERVER");
  }
}

const Command kRecover(
    "recover", "Start again from one survivor, when three voters are gone for good", [](CLI::App& app) {
      auto* data = app.add_option("--data", "The stopped survivor's folder")->type_name("DIR")->required();
      auto* node = app.add_option("--node", "Which voter that is")->type_name("NODE");
      const ServerOptions running(app);
      auto* survivors = app.add_option("--survivor", "Another stopped voter, and its folder")
                            ->type_name("NODE=DIR")
                            ->take_all();
      auto* lost = app.add_option("--lost", "The nodes whose data is gone for good, like 0-2,7")
                       ->type_name("NODES")
                       ->delimiter(',')
                       ->take_all();
      auto* replicas = app.add_option("--replicas", "All of the cluster's plain replicas, like 5-20, or none")
                           ->type_name("NODES")
                           ->delimiter(',')
                           ->take_all()
                           ->envname("TIDECAST_REPLICAS");
      auto* files = app.add_option("--compare", "An archive or a backup, which must hold no more")
                        ->type_name("PATH")
                        ->take_all();
      auto* accepted =
          app.add_flag("--accept-loss")->description("Agree to lose the writes that only those nodes had");
      auto* ignores_dates = app.add_flag("--ignore-dates")
                                ->description("The old files' dates are ahead, so do not wait for them");
      auto* are_newest = app.add_flag("--none-was-replaced")
                             ->description("State that each voter's folder or machine is its newest")
                             ->envname("TIDECAST_NONE_WAS_REPLACED");
      const OtherSiteOption other_site(app);
      app.callback([=] {
        if (!accepted->as<bool>() || !*node) {
          fail(
              "this loses any acknowledged write that the folder lacks, so it needs --accept-loss, this "
              "voter's number with --node, and an account of every other node: --server for those that "
              "run, --survivor for a stopped voter's folder, and --lost for the rest. Leave the replicas "
              "running, since they may hold the newest writes");
        }
        const auto folder = data->as<std::string>();
        const NodeId voter = node_number(*node, node->as<std::string>(), kVoters);
        const disk::Survivor own = disk::read_survivor(folder);
        other_site.check(own.site, own.cluster);
        status::RollCall roll(voter, {own.cluster, own.held, own.tenures[voter], own.accounts_for(voter)});
        roll.expect(own.newest);
        roll.expect(own.replicas);
        roll.expect(all_replicas(*replicas));
        for (const NodeId gone : node_numbers(*lost)) roll.add_lost(gone);
        add_folders(roll, *survivors, folder, {{own.folder_id, voter}});
        for (const std::string& path : files->results()) {
          const disk::Holding file = disk::read_holding(path);
          disk::expect_comparable(file, {folder, own.cluster, own.held, own.history});
          roll.add_archive_or_backup(file.path, file.cluster, file.held);
        }
        add_running(roll, running);
        roll.expect_none_with_more();
        if (!are_newest->as<bool>()) {
          fail(
              "nothing was changed. A voter may have been replaced while these were stopped or cut off, and "
              "its "
              "replacement may hold writes that they lack. Make sure that this folder, and each voter's "
              "folder "
              "or machine that was named or heard, is the newest that its voter has had, and state that with "
              "--none-was-replaced. If a replacement's data is gone for good, it does not count");
        }
        disk::Rebuilt rebuilt = disk::recover_accepting_loss(folder, ignores_dates->count() > 0);
        // The operator compares these with other files, so an earlier recovery's opening must not count.
        rebuilt.kept = own.held.sequence;
        rebuilt.kept_epoch = own.held.epoch;
        fmt::print("{}", disk::describe(rebuilt));
      });
    });

}  // namespace
}  // namespace tidecast::cli
