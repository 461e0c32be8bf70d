#include "bulk/import.hpp"

#include <algorithm>
#include <thread>

#include "base/cluster_id.hpp"
#include "base/random.hpp"
#include "base/say.hpp"
#include "bulk/marker.hpp"
#include "bulk/new_layouts.hpp"
#include "bulk/primary.hpp"
#include "bulk/progress.hpp"
#include "bulk/row_source.hpp"
#include "bulk/text.hpp"
#include "layouts/declaring.hpp"
#include "tidecast/client.hpp"

namespace tidecast::bulk {
namespace {

// Every node applies a write in one go, so a batch stays far below the staleness bound.
constexpr std::size_t kBatchRows = 128;
constexpr std::size_t kBatchBytes = 32 * 1024;
// Each is sent with its name, which may be far longer than the field.
constexpr std::size_t kBatchFields = 1536;
// Enough for the voters to fill one sync while another is under way.
constexpr std::size_t kMostPendingBatches = 256;
constexpr auto kTimeout = 30s;

using Begun = Marker::Begun;

std::string id_of(std::uint32_t run) { return fmt::format("{:08x}", run); }
std::string name_of(std::uint32_t run) { return "import-" + id_of(run); }

void require_applied(const Outcome& outcome) {
  if (outcome.reason == "dropped")
    fail(
        "a primary with damaged memory has lost one write of this import: run this again to see what is "
        "left");
  if (outcome.status == Outcome::Status::guard_failed || outcome.status == Outcome::Status::fenced) {
    fail("another import is writing to this cluster, or {} was changed", Marker::kKey);
  }
  if (outcome.status == Outcome::Status::full) {
    fail("the table is full: make room or raise `memory`, then run this again to resume");
  }
  if (outcome.status == Outcome::Status::unknown) {
    fail("a write was refused after a lost connection ({}): run this again to resume", outcome.reason);
  }
  if (!outcome) fail("the primary refused a write: {}", outcome.reason);
}

// One run of an import. Its writes are guarded by its own name in the marker, so that once another run has
// taken over, none of them is applied.
class Importer {
 public:
  Importer(RowReader& reader, const ImportOptions& options) : reader_(reader), options_(options) {}

  void run(const std::function<void(const Imported&)>& report) {
    // Read first, so that a bad file, or a pipe that is wrong from the start, changes nothing.
    RowSource rows(reader_);
    marker_.expected = rows.least_rows();
    marker_.prefix = reader_.options().prefix;
    const std::optional<Marker> earlier = read_marker();
    cluster_ = ask([](client::Connection& primary) {
                 return parse_cluster_id(primary.cluster_id());
               }).value_or(ClusterId{});
    const bool resumes = earlier && !earlier->done && !replaces(*earlier);
    if (earlier) {
      earlier_run_ = earlier->run;
      marker_.earlier = resumes ? earlier->earlier : earlier->inputs();
      for (const EarlierInput& same : rows.among(marker_.earlier)) {
        require_leave_to_repeat(same, *earlier, resumes);
        std::erase(marker_.earlier, same);  // It is the latest from now on.
      }
    }
    const bool continues_input = resumes && !displaces_input(*earlier, rows);
    if (resumes && !continues_input)
      marker_.earlier.insert(marker_.earlier.begin(), earlier->inputs().front());
    marker_.input = continues_input ? earlier->input : rows.whole().value_or(Tally{});
    if (resumes) {
      require_same_prefix(*earlier);
      require_no_hole(*earlier);
      skip_loaded(*earlier, rows);
    }
    const std::uint64_t resumed_after = marker_.loaded.rows;
    marker_.earlier.resize(std::min(marker_.earlier.size(), Marker::kMostEarlier));
    marker_.begun = resumes ? earlier->begun : options_.restart ? Begun::with_restart : Begun::plainly;
    marker_.run = unpredictable<std::uint32_t>();
    client_ = client_for(nodes_, options_.access, name_of(marker_.run), kTimeout);
    finish_from(rows);

    report({marker_.loaded.rows, resumed_after, client_.sequence()});
    try {
      note_report();
      client_.forget();
    } catch (const std::runtime_error&) {
      say("tidecast: the import is whole, with nothing to resume, though the cluster may not have noted its "
          "report\n");
    }
  }

 private:
  template <class Question>
  std::invoke_result_t<Question, client::Connection&> ask(Question question) const {
    client::Cluster cluster(nodes_);
    return ask_primary(cluster, Clock::now() + kTimeout, question);
  }

  // Whether the stopped import is known to be of another input, as when that has been corrected.
  static bool displaces_input(const Marker& stopped, RowSource& rows) {
    return stopped.input.rows > 0 && stopped.loaded.rows > 0 &&
           rows.among({stopped.inputs().front()}).empty();
  }

  // Never if that import may have come from this very command.
  bool replaces(const Marker& earlier) const {
    if (options_.replaces == id_of(earlier.run)) return true;
    if (options_.restart && earlier.begun == Begun::unknown) {
      fail(
          "an earlier release began the last import, and did not record whether this same command did. To "
          "resume it, leave out --restart. To load {} from its first row, over any later writes to its keys, "
          "give {}",
          reader_.lines().name(), option_to_replace(earlier));
    }
    return options_.restart && earlier.begun == Begun::plainly;
  }

  static std::string option_to_replace(const Marker& earlier) {
    return earlier.begun == Begun::plainly ? "--restart" : "--replace " + id_of(earlier.run);
  }

  // No run puts a row that an earlier run of its input has put, unless the operator said so for this very
  // run. Nothing shows that a report reached its operator, who may therefore mean to resume. So it takes
  // --restart, or --replace if the command that has not reported had --restart itself.
  void require_leave_to_repeat(const EarlierInput& same, const Marker& last, bool resumes) const {
    if (options_.replaces == id_of(last.run)) return;
    if (options_.restart && !same.has_used_restart && !resumes) return;
    const bool needs_name = same.has_used_restart || (!last.done && last.begun != Begun::plainly);
    const std::string advice =
        fmt::format("To load {} from its first row, over any later writes to its keys, give {}",
                    reader_.lines().name(), needs_name ? "--replace " + id_of(last.run) : "--restart");
    if (!last.done) {
      fail(
          "nothing was put, because an earlier run has loaded rows of this input, and the unfinished import "
          "is "
          "of another. Give that one to resume it, or keys that neither has loaded will pass for absent. {}",
          advice);
    }
    if (same.kind != EarlierInput::Kind::finished) {
      fail(
          "nothing was put, because an earlier run has loaded the first rows of this input. It cannot be "
          "resumed, since another import took its place. {}",
          advice);
    }
    throw AlreadyLoaded(fmt::format(
        "nothing was put, because an earlier run has loaded all these {} rows. That import is whole, and "
        "later writes stand. {}",
        same.tally.rows, advice));
  }

  // The rest of a pipe could otherwise have keys that pass for absent.
  void require_same_prefix(const Marker& earlier) const {
    if (earlier.prefix == marker_.prefix) return;
    fail(
        "an unfinished import was begun with {}: resume it in the same way. To load {} from its first row in "
        "its place, over any later writes to its keys, give {}. Keys that neither has loaded then pass for "
        "absent",
        earlier.prefix.empty() ? "no --prefix" : "--prefix " + excerpt(earlier.prefix),
        reader_.lines().name(), option_to_replace(earlier));
  }

  // The cluster may leave out a write that a damaged primary decided, and apply those that were sent behind
  // it. Its run may have ended before it learnt that.
  void require_no_hole(const Marker& earlier) const {
    const std::string name = name_of(earlier.run);
    const std::string_view doubt = ask([&](client::Connection& primary) -> std::string_view {
      const std::uint64_t last = primary.call({"LASTONCE", name}).number();
      if (last == 0)
        return "its name was forgotten, and only that name's receipts showed that none of its rows was lost";
      const std::uint64_t first = last - std::min(last, kMostPendingBatches + 1) + 1;
      for (std::uint64_t request = first; request <= last; ++request)
        primary.queue({"RECEIPT", name, std::to_string(request)});
      bool has_dropped = false, has_passed_it = false;
      for (std::uint64_t request = first; request <= last; ++request) {
        const client::Reply& receipt = primary.receive();
        if (receipt.is_error() && !receipt.is_error("GUARD") && !receipt.is_error("ERR"))
          throw client::Rejected(std::string(receipt.text));
        has_passed_it |= has_dropped && !receipt.is_error();
        has_dropped |= receipt.is_error("GUARD") && receipt.word(2) == "dropped";
      }
      return has_passed_it ? "a primary with damaged memory has lost some of its rows" : "";
    });
    if (doubt.empty()) return;
    fail(
        "the unfinished import cannot be resumed, since {}. To load {} from its first row, over any later "
        "writes to its keys, give {}",
        doubt, reader_.lines().name(), option_to_replace(earlier));
  }

  void mark_done() {
    marker_.input = {};
    marker_.done = true;
    marker_.expected = 0;
    marker_.prefix.clear();
    marker_.cluster = cluster_;
  }

  void note_report() {
    write_.clear().unchanged(Marker::kKey, client_.sequence());
    marker_.cluster = {};
    submit();
    settle(0);
  }

  void finish_from(RowSource& rows) try {
    try {
      load_from(rows);
      require_all_rows();
    } catch (const BadRow& bad) {
      is_atomic_ = false;
      put_first_rows();
      submit();
      settle(0);
      fail("{}\nThe {} rows before it are loaded. Mend it, and run this again to go on from there.",
           bad.what(), marker_.loaded.rows);
    }
    settle(0);  // No write is sure to be applied until it is answered, whatever follows it.
    layouts_.declare(rows.declared());
    mark_done();
    submit();
    settle(0);
  } catch (const std::exception&) {
    if (has_begun_)
      say("While an import is unfinished, the cluster refuses missing keys: see `tidecast status`.\n");
    throw;
  }

  void require_all_rows() const {
    if (marker_.loaded.rows >= marker_.expected) return;
    throw BadRow(reader_.lines().name(), reader_.lines().number(),
                 fmt::format("the file is cut short: the import that it resumes has {} rows, and it has {}. "
                             "If it was shortened on purpose, give --rows",
                             marker_.expected, marker_.loaded.rows));
  }

  // Also guards the first write, so that it fails if the marker has moved since.
  std::optional<Marker> read_marker() {
    for (const Instant deadline = Clock::now() + kTimeout;; std::this_thread::sleep_for(10ms)) {
      const Reading reading = client_.read({Marker::kKey});
      if (!reading) {
        if (Clock::now() > deadline) fail("no node serves reads: see `tidecast status`");
        continue;
      }
      if (!reading.values[0]) {
        write_.absent(Marker::kKey);
        return std::nullopt;
      }
      write_.unchanged(Marker::kKey, reading.sequence);
      const auto marker = Marker::decode(*reading.values[0]);
      if (!marker && reading.values[0]->starts_with(table::kUnfinished))
        fail(
            "an import is unfinished, and {} is not as this release writes it: resume it with the release "
            "that began it",
            Marker::kKey);
      return marker;
    }
  }

  void skip_loaded(const Marker& stopped, RowSource& rows) {
    if (!reader_.options().rows) marker_.expected = std::max(marker_.expected, stopped.expected);
    Progress progress("Comparing", reader_.lines().size());
    for (; rows.row() && marker_.loaded.rows < stopped.loaded.rows; rows.advance()) {
      marker_.loaded.count(*rows.row());
      progress.show(reader_.lines().offset());
    }
    if (marker_.loaded == stopped.loaded) return;
    fail(
        "an unfinished import has loaded {} rows, and {} does not start with them: it has changed, or is "
        "another file. Give the first file to resume, or {} to load this one from its "
        "first row, over any later writes to its keys. Keys that neither has loaded then pass for absent",
        stopped.loaded.rows, reader_.lines().name(), option_to_replace(stopped));
  }

  // Such an input is one write, however large its records are. It goes by what is known of its size so far.
  bool is_small(std::uint64_t rows) const {
    const Lines& lines = reader_.lines();
    return options_.rate == 0 && std::max(rows, marker_.expected) < kBatchRows &&
           std::max({lines.offset(), lines.size(), reader_.options().bytes.value_or(0)}) < kBatchBytes;
  }

  void load_from(RowSource& source) {
    Progress progress("Importing", reader_.lines().size());
    for (; source.row(); source.advance()) {
      if (reader_.is_in_doubt()) source.check_whole();
      const Row& row = *source.row();
      layouts_.declare(source.declared());
      if (is_atomic_ && is_small(marker_.loaded.rows + first_rows_.size() + 1)) {
        first_rows_.push_back({std::string(row.key), std::string(row.value), row.layout != nullptr});
        continue;
      }
      is_atomic_ = false;
      put_first_rows();
      put(row);
      if (batch_.rows == 0) progress.show(reader_.lines().offset());
    }
    put_first_rows();
  }

  void put_first_rows() {
    for (const auto& [key, value, has_fields] : first_rows_)
      put({key, value, has_fields ? reader_.layouts().of_key(key) : nullptr});
    first_rows_.clear();
  }

  void put(const Row& row) {
    const std::size_t most_rows = options_.rate > 0 ? std::min(options_.rate, kBatchRows) : kBatchRows;
    ++batch_.rows;
    batch_.bytes += row.key.size() + row.value.size();
    if (row.layout) {
      batch_.fields += put_fields(row);
    } else if (!layouts::is_drop_mark(row.key)) {  // An export of 0.9.0 has its cluster's.
      write_.put(row.key, row.value);
    }
    marker_.loaded.count(row);
    if (is_atomic_ || (batch_.rows < most_rows && batch_.bytes < kBatchBytes && batch_.fields < kBatchFields))
      return;
    submit();
    settle(kMostPendingBatches);
    if (options_.rate > 0) pace(batch_.rows);
    batch_ = {};
  }

  // Returns how many the record has.
  std::size_t put_fields(const Row& row) {
    fields_.clear();
    for (const layouts::Field& field : row.layout->fields()) {
      const std::optional<layouts::Value> value = field.in_record(row.value);
      if (!value) break;
      fields_.push_back(field.type == layouts::Type::integer ? NamedValue(field.name, value->number)
                                                             : NamedValue(field.name, value->bytes));
    }
    write_.put_fields(row.key, fields_);
    return fields_.size();
  }

  void pace(std::size_t rows) {
    while (const auto outcome = client_.poll()) require_applied(*outcome);
    // Time lost in a stall is not made up for with a burst.
    due_ = std::max(due_, Clock::now() - 1ms) + Duration(rows * 1'000'000'000 / options_.rate);
    std::this_thread::sleep_for(due_ - Clock::now());
  }

  // The first write takes over from any earlier run. It has rows too, or a marker that said nothing of them
  // would let any file pass for the rest of this one.
  void submit() {
    client_.submit(write_.put(Marker::kKey, marker_.encode()));
    write_.clear().equals(Marker::kKey, Marker::kRunOffset, id_of(marker_.run));
    if (has_begun_) return;
    const Outcome first = client_.next();
    if (!first && first.status != Outcome::Status::unknown) release_unused_name();
    if (is_atomic_ && first.reason.starts_with("ERR")) {
      fail(
          "the primary refused the import, which is one write: {}. If its records are too large for that, "
          "give "
          "--rate to load it in parts",
          first.reason);
    }
    require_applied(first);
    has_begun_ = true;
    if (earlier_run_) client_for(nodes_, options_.access, name_of(*earlier_run_), kTimeout).forget();
  }

  // No marker names this run, so no later one would.
  void release_unused_name() try { client_.forget(); } catch (const std::runtime_error& error) {
    say("warning: the name {} may stay in use: {}\n", name_of(marker_.run), error.what());
  }

  void settle(std::size_t most_pending) {
    while (client_.pending() > most_pending) require_applied(client_.next());
  }

  RowReader& reader_;
  const ImportOptions& options_;
  const client::Cluster nodes_ = find_cluster(options_.servers, options_.access, kTimeout);
  ClusterId cluster_;
  Marker marker_;  // Counts the rows in `write_` too.
  std::optional<std::uint32_t> earlier_run_;
  bool has_begun_ = false;
  // It only reads until the run has its id.
  Client client_ = client_for(nodes_, options_.access, name_of(0), kTimeout);
  Write write_;
  struct {
    std::size_t rows = 0, bytes = 0, fields = 0;
  } batch_;  // In `write_`.
  // These wait while the input may yet prove small enough to be one write.
  struct FirstRow {
    std::string key, value;
    bool has_fields;
  };
  std::vector<FirstRow> first_rows_;
  bool is_atomic_ = true;
  std::vector<NamedValue> fields_;
  NewLayouts layouts_{nodes_, reader_};
  Instant due_;
};

}  // namespace

ReadOptions with_rules_of(const ImportOptions& cluster, ReadOptions options) {
  client::Cluster nodes = find_cluster(cluster.servers, cluster.access, kTimeout);
  return ask_primary(nodes, Clock::now() + kTimeout, [&](client::Connection& primary) {
    options.grants.clear();
    for (const auto& grant : primary.call({"CLIENT", "WRITABLE"}).items)
      options.grants.emplace_back(grant.value_or(""));
    options.layouts = read_layouts(primary).layouts;
    return options;
  });
}

void import_rows(RowReader& reader, const ImportOptions& options,
                 const std::function<void(const Imported&)>& report) {
  try {
    Importer(reader, options).run(report);
  } catch (const Unavailable& error) {
    fail("{}. Run this again to resume", error.what());
  }
}

void check_layouts(const RowReader& reader, const ImportOptions& options) {
  if (reader.declared().empty()) return;
  if (!NewLayouts(find_cluster(options.servers, options.access, kTimeout), reader).check(reader.declared()))
    say("warning: while an import is unfinished, nothing shows whether this one's layouts have keys "
        "already.\n");
}

std::uint64_t check_rows(RowReader& reader, const std::function<void(const BadRow&)>& report) {
  constexpr std::size_t kMostReported = 20;
  std::vector<BadRow> bad;
  std::uint64_t rows = 0;
  for (Progress progress("Checking", reader.lines().size()); bad.size() < kMostReported;) {
    try {
      if (!reader.next()) break;
      ++rows;
    } catch (const BadRow& row) {
      bad.push_back(row);
    }
    progress.show(reader.lines().offset());
  }
  if (bad.empty()) {
    reader.require_stated_length();
    return rows;
  }
  std::ranges::for_each(bad, report);
  fail("{} cannot be imported{}", reader.lines().name(),
       bad.size() == kMostReported ? ": checking stopped there" : "");
}

}  // namespace tidecast::bulk
