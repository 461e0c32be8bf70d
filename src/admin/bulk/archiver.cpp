#include "bulk/archiver.hpp"

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "base/start_thread.hpp"
#include "base/wall_time.hpp"
#include "bulk/appender.hpp"
#include "bulk/log_tail.hpp"
#include "metrics/endpoint.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;
constexpr Duration kForEver = 24h * 365 * 100;

// An archive that can be opened again while other threads ask how far it reaches.
class Store {
 public:
  Store(const std::filesystem::path& folder, ClusterId cluster) : folder_(folder) {
    appender_.emplace(writer_.emplace(folder, cluster));
  }

  // For the thread that reopens.
  const disk::ArchiveWriter& writer() const { return *writer_; }
  void add(Bytes records) { appender_->add(records); }

  void reopen() {
    const std::lock_guard lock(mutex_);
    appender_.reset();
    const disk::ArchiveLabel label = writer_->label();
    appender_.emplace(writer_.emplace(folder_, label.cluster, label));
  }

  void note_voters(client::Connection& primary) {
    std::array<Address, kVoters> voters{};
    for (const client::Fields& node : primary.nodes()) {
      if (node.number("node") < kVoters && !node.text("address").empty())
        voters[node.number("node")] = Address::parse(node.text("address"));
    }
    const std::lock_guard lock(mutex_);
    if (writer_) writer_->note_voters(voters);
  }

  std::optional<log::RecordHeader> archived() {
    const std::lock_guard lock(mutex_);
    return appender_ ? appender_->archived() : std::nullopt;
  }

 private:
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::optional<disk::ArchiveWriter> writer_;
  std::optional<Appender> appender_;
};

// An archive that knows its voters waits for any of them. Otherwise silence may well mean a mistyped address.
Contacts first_contacts(const ArchiveOptions& options) {
  std::vector<std::string> servers = options.servers;
  if (disk::is_archive(options.folder)) {
    for (const Address& voter : disk::read_archive_label(options.folder).voters) {
      if (voter) servers.push_back(voter.to_string());
    }
  }
  Contacts contacts(servers, options.login);
  if (servers.size() == options.servers.size()) contacts.expect_answer();
  return contacts;
}

// The primary of a new cluster has no id until its epoch is open.
client::Fields await_cluster(Contacts& contacts) {
  for (;; std::this_thread::sleep_for(20ms)) {
    try {
      client::Fields info = contacts->connect_to_primary(Clock::now() + kForEver).info();
      if (!info.text("cluster_id").empty()) return info;
    } catch (const client::ConnectionLost&) {  // NOLINT(bugprone-empty-catch): another will be elected.
    }
  }
}

// Tells the store of the voters, and returns the newest write. Empty if no primary of this cluster answers.
std::optional<Sequence> poll_primary(Contacts& contacts, ClusterId id, Store& store) {
  try {
    client::Connection primary = contacts->connect_to_primary(Clock::now() + kElectionWait);
    const client::Fields info = primary.info();
    if (parse_cluster_id(info.text("cluster_id")) != id) return std::nullopt;
    store.note_voters(primary);
    return Sequence{info.number("applied_seq")};
  } catch (const client::Rejected&) {
    contacts.renew_login();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the report says so.
  }
  return std::nullopt;
}

void report(const std::optional<log::RecordHeader>& archived, std::optional<Sequence> newest) {
  const Sequence last = archived ? archived->last() : Sequence{};
  fmt::print(R"({{"archived_seq":{},"archived_time":{},"behind_writes":{}}})"
             "\n",
             last.value, archived ? fmt::format("\"{}\"", format_time(archived->unix_ns)) : "null",
             newest ? std::to_string(std::max(*newest, last) - last) : "null");
  std::fflush(stdout);
}

metrics::Page page_at(std::string_view path, Store& store) {
  if (path != "/metrics") return {"404 Not Found", "try /metrics\n"};
  const std::optional<log::RecordHeader> archived = store.archived();
  return {
      "200 OK",
      fmt::format("# HELP tidecast_archived_seq The last write that a restore would find in the archive.\n"
                  "# TYPE tidecast_archived_seq gauge\ntidecast_archived_seq {}\n",
                  archived ? archived->last().value : 0)};
}

}  // namespace

void run_archive(const ArchiveOptions& options) {
  Fd listener = options.metrics ? listen_on(options.metrics) : Fd();
  Contacts contacts = first_contacts(options);
  const client::Fields info = await_cluster(contacts);
  const ClusterId id = parse_cluster_id(info.text("cluster_id")).value_or(ClusterId{});
  Store store(options.folder, id);
  if (options.from && store.writer().label().first != Sequence{})
    fail("{} resumes where it was: leave out --from", options.folder.string());
  poll_primary(contacts, id, store);

  const metrics::Endpoint endpoint(std::move(listener), {},
                                   [&](std::string_view path) { return page_at(path, store); });
  const std::jthread reporter([&, own = contacts](const std::stop_token& stop) mutable {
    while (sleep_unless_stopped(options.report_every, stop)) {
      const std::optional<Sequence> newest = poll_primary(own, id, store);
      report(store.archived(), newest);
    }
  });
  for (;; store.reopen()) {
    const Sequence first = store.writer().label().first;
    const TailOptions tail{.from = first != Sequence{}
                                       ? first
                                       : options.from.value_or(Sequence{info.number("oldest_logged_seq")}),
                           .follow = true,
                           .after = store.writer().resumes_after(),
                           .cluster = id,
                           .endures = true,
                           .may_start_later = first == Sequence{} && !options.from};
    try {
      tail_log(contacts, tail, [&](Bytes records) { store.add(records); });
      fail("the log has ended");
    } catch (const wal::Missing& loss) {
      say("tidecast: {}, so the archive goes on from what is left\n", loss.what());
      std::this_thread::sleep_for(100ms);  // Whatever removed one file may be removing more.
    }
  }
}

}  // namespace tidecast::bulk
