#include "client/mirror_feed.hpp"

#include <ranges>
#include <thread>

#include "base/discard_gap.hpp"
#include "client/backlog.hpp"
#include "table/spans.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kWaitsAreLateBy = 10ms;
constexpr Duration kBetweenExports = 50ms;
// A node that scans sends something every few milliseconds, but the end waits for another node's hash.
constexpr Duration kExportSilence = 3s;
// The time of so many failed exports does not count towards the timeout, which a large one outlasts anyway.
constexpr int kExportsForgiven = 3;
constexpr int kWritesPerTurn = 32;
// In changes. Slots are fetched two bursts ahead, entries one burst, and the rest of a value by this lead.
constexpr std::size_t kBurst = 32, kValueLead = 8;
constexpr std::size_t kMostPrefetchedBytes = 512;

// A quiet feed's proof gets as old as two waits, and that should be half of the bound.
Duration wait_within(Duration staleness) {
  return std::clamp<Duration>(std::chrono::floor<std::chrono::milliseconds>(staleness / 4) - kWaitsAreLateBy,
                              0ms, FeedOptions().wait);
}

[[noreturn]] void refuse(const char* reason, const std::string& text) {
  throw tidecast::FeedBroken(reason, text);
}

}  // namespace

MirrorFeed::MirrorFeed(Origin origin, MirrorCopy& copy, Round::Proof least_proof)
    : origin_(std::move(origin)),
      copy_(copy),
      options_{.prefixes = copy.prefixes().all(),
               .imports = true,
               .wait = wait_within(copy.staleness()),
               .most_age = copy.staleness() / 2,
               .least_proof = least_proof} {}

bool MirrorFeed::start_from_file(const std::optional<Cursor>& cursor) {
  std::optional<MirrorImage> image = load_mirror(copy_.file(), copy_.prefixes());
  if (!image) return false;
  const auto [saved, unchanged_since, time] = image->standing;
  const Cursor wanted = cursor.value_or(saved);
  const std::string file = copy_.file().string();
  if (wanted.book != saved.book) {
    refuse("other_book", fmt::format("the mirror in {} is of cluster {}, and the cursor {} is not", file,
                                     to_string(saved.book), to_string(wanted)));
  }
  if (wanted.sequence < unchanged_since) {
    refuse("bad_cursor", fmt::format("the mirror in {} was saved after write {}, so it cannot go back to the "
                                     "cursor {}. Store the cursor before each save",
                                     file, unchanged_since.value, to_string(wanted)));
  }
  try {
    if (wanted.sequence > saved.sequence) const WriteStream vouched(origin_, wanted, options_);
    FeedOptions resuming = options_;
    resuming.time = time;
    install(std::move(*image), std::make_unique<WriteStream>(origin_, saved, resuming));
    while (stream_->cursor().sequence < wanted.sequence) {
      const Event<Change>* const write = peek(Deadline());
      if (!write) continue;
      if (write->sequence > wanted.sequence.value) break;
      MirrorCopy::Edit edit(copy_);
      apply_silently(edit, *write);
    }
  } catch (const tidecast::FeedBroken& broken) {
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it is a literal.
    refuse(broken.reason().data(), fmt::format("the mirror in {} cannot go on: {}", file, broken.what()));
  }
  return true;
}

void MirrorFeed::start_from_snapshot() {
  Instant deadline = Clock::now() + origin_.timeout;
  FeedOptions scouting = options_;
  scouting.wait = FeedOptions().wait;  // A backlog proves no freshness, so it need not poll.
  for (int forgiven = 0;; std::this_thread::sleep_for(kBetweenExports)) {
    // The feed knows which node to ask, and finds a wrong login or prefix.
    WriteStream scout(origin_, std::nullopt, scouting);
    const ClusterId book = scout.cursor().book;
    if (stream_ && book != stream_->cursor().book)
      refuse("other_book", scout.first_server() + " holds other data than this mirror did");
    Duration spent{};
    try {
      // It costs memory, so only once a snapshot has come in vain.
      std::optional<Backlog> backlog;
      if (forgiven > 0) backlog.emplace(scout);
      MirrorImage image = export_from(scout.first_server(), book, spent);
      if (backlog) backlog->apply_to(image);
      auto stream = std::make_unique<WriteStream>(origin_, image.standing.cursor, options_);
      return install(std::move(image), std::move(stream));
    } catch (const std::runtime_error& error) {
      // The node was busy or has failed, or a power cut took back the snapshot's end.
      std::erase(scouting.asks_last, scout.first_server());
      scouting.asks_last.push_back(scout.first_server());
      if (spent > 0s && forgiven++ < kExportsForgiven) deadline += spent;
      if (Clock::now() >= deadline || origin_.stop.stop_requested())
        throw Unavailable(
            fmt::format("no node gives a snapshot: {}: {}", scout.first_server(), error.what()));
    }
  }
}

// `spent` is the time until its last bytes came.
MirrorImage MirrorFeed::export_from(const std::string& server, ClusterId book, Duration& spent) const {
  Connection connection = origin_.cluster->connect(server);
  if (connection.site().book != to_string(book)) fail("it has changed its cluster");
  origin_.cluster->bind(connection);
  connection.set_timeout(kExportSilence);
  std::vector<std::string_view> command{"EXPORT"};
  command.insert(command.end(), options_.prefixes.begin(), options_.prefixes.end());
  BulkStream excerpt(connection, command);
  const Instant began = Clock::now();
  Bytes piece;
  const Source source = [&](MutableBytes to) {
    while (to.size() > piece.size()) {
      copy_bytes(piece, to);
      to = to.subspan(piece.size());
      piece = excerpt.next();
      if (piece.empty() || origin_.stop.stop_requested()) fail("its snapshot ended early");
      spent = Clock::now() - began;
    }
    copy_bytes(piece.first(to.size()), to);
    piece = piece.subspan(to.size());
  };
  MirrorImage image;
  const Sequence end = load_excerpt(source, *image.values);
  image.standing = {{book, end}, end};
  return image;
}

void MirrorFeed::install(MirrorImage image, std::unique_ptr<WriteStream> stream) {
  stream_ = std::move(stream);
  failure_ = nullptr;
  const std::unique_ptr<ValueMap> old = MirrorCopy::Edit(copy_).replace(std::move(image));
  watch_discards();
  MirrorCopy::Edit(copy_).advance(stream_->cursor(), stream_->fresh_as_of(), stream_->time());
}

// Before any write of a reply is applied. Only one that moves the cursor a long way can have passed a
// discard.
void MirrorFeed::watch_discards() {
  const Sequence before = std::exchange(watched_, stream_->reach());
  if (watched_ >= before + kLeastDiscardGap) [[unlikely]]
    MirrorCopy::Edit(copy_).doubt_after(before);
  if (!copy_.knows_discards() && stream_->asked_at() >= discards_due_) [[unlikely]]
    fetch_discards();
}

void MirrorFeed::fetch_discards() try {
  Connection connection = origin_.cluster->connect(stream_->server());
  if (connection.site().book != to_string(stream_->cursor().book)) fail("it has changed its cluster");
  const Reply& reply = connection.call({"DISCARDS"});
  if (reply.items.size() != 2 || reply.item_types[1] != Reply::Type::bulk) malformed();
  const std::string_view spans = reply.items[1].value_or("");
  if (spans.size() % sizeof(table::Span) != 0) malformed();
  if (reply.number_at(0) < watched_.value) fail("it is behind");
  MirrorCopy::Edit(copy_).set_discards(spans);
} catch (const std::runtime_error&) {
  discards_due_ = Clock::now() + kBetweenExports;  // And only of a node that has answered since.
}

const Event<Change>* MirrorFeed::peek(const Deadline& deadline) {
  require_whole();
  const Event<Change>* const write = stream_->peek(deadline);
  watch_discards();
  if (write) return write;
  MirrorCopy::Edit(copy_).advance(stream_->cursor(), stream_->fresh_as_of(), stream_->time());
  // Under a bound too tight for the node to hold a request, the waiting is done here.
  if (options_.wait == 0s) std::this_thread::sleep_for(std::min(copy_.staleness() / 8, deadline.left()));
  return nullptr;
}

// Returns that change's hash. Prefetches go in bursts, so that the waits for their addresses' translations
// overlap. GCC drops the calls of a function that only prefetches, so no step is one.
std::uint64_t MirrorFeed::look_ahead(std::size_t change) {
  const ValueMap& values = copy_.values();
  const std::span<const Change> changes = stream_->changes();
  if (change % kBurst == 0) {
    // A reply's first burst also covers those before it.
    const auto burst = [&](std::size_t ahead) {
      return std::views::iota(change == 0 ? 0 : std::min(change + ahead * kBurst, changes.size()),
                              std::min(change + (ahead + 1) * kBurst, changes.size()));
    };
    hashes_.resize(changes.size());
    for (const std::size_t at : burst(2)) hashes_[at] = values.hash(changes[at].key);
    for (const std::size_t at : burst(2)) __builtin_prefetch(values.home(hashes_[at]));
    for (const std::size_t at : burst(1)) __builtin_prefetch(values.guess(hashes_[at]));
  }
  const std::size_t soon = change + kValueLead;
  if (const ValueMap::Entry* const entry = soon < changes.size() ? values.guess(hashes_[soon]) : nullptr)
    prefetch_lines(entry + 1,
                   std::min<std::size_t>(entry->key_size + entry->value_size, kMostPrefetchedBytes));
  return hashes_[change];
}

bool MirrorFeed::is_shown(const Event<Change>& write) const {
  return std::ranges::any_of(write.changes,
                             [&](const Change& change) { return copy_.prefixes().cover(change.key); });
}

void MirrorFeed::apply(MirrorCopy::Edit& edit, const Event<Change>& write, auto apply_change) try {
  edit.begin_write();
  for (const Change& change : write.changes) {
    if (apply_change(look_ahead(&change - stream_->changes().data()), change)) continue;
    refuse("misfit", fmt::format("write {} patches bytes that the mirror's value of {:?} lacks",
                                 write.sequence, change.key));
  }
  // A program hears nothing of a write to the import's marker or the layouts alone, so its cursor may lie
  // before that.
  edit.finish_write({is_shown(write) ? write.sequence.value : 0});
  stream_->pop();
  edit.advance(stream_->cursor(), stream_->fresh_as_of(), stream_->time());
} catch (...) {
  failure_ = std::current_exception();
  throw;
}

void MirrorFeed::apply_silently(MirrorCopy::Edit& edit, const Event<Change>& write) {
  apply(edit, write, [&](std::uint64_t hash, const Change& change) { return edit.apply(hash, change); });
}

void MirrorFeed::keep_up() {
  for (peek(Deadline()); !stream_->is_drained();) {
    MirrorCopy::Edit edit(copy_);
    for (int writes = 0; writes < kWritesPerTurn && !stream_->is_drained(); ++writes)
      apply_silently(edit, *stream_->peek(Deadline()));
  }
}

// An entry's mark is the last write that touched it, which spares a large write a search for each key.
MirrorFeed::Touched& MirrorFeed::touch(std::uint64_t hash, std::string_view key, std::uint64_t write) {
  const ValueMap::Entry* const entry = copy_.values().find(hash, key);
  if (entry ? entry->mark == write : has_removed_) {
    const auto known = std::find_if(touched_.rbegin(), touched_.rend(), [&](const Touched& each) {
      return each.hash == hash && each.key == key;
    });
    if (known != touched_.rend()) return *known;
  }
  Touched& touched = touched_.emplace_back(Touched{hash, key, std::nullopt});
  if (entry) {
    touched.before = {befores_.size(), entry->value_size};
    befores_ += entry->value();
  }
  return touched;
}

// A write that the program never hears of may move any entry.
void MirrorFeed::copy_afters() {
  afters_.clear();
  for (const Update& update : updates_) afters_ += update.after.value_or("");
  const char* from = afters_.data();
  for (Update& update : updates_) {
    if (update.after) update.after = {std::exchange(from, from + update.after->size()), update.after->size()};
  }
}

std::optional<Event<Update>> MirrorFeed::next(const Deadline& deadline) {
  do {
    const Event<Change>* const write = peek(deadline);
    if (!write) continue;
    MirrorCopy::Edit edit(copy_);
    if (!is_shown(*write)) {
      apply_silently(edit, *write);  // The program may still hold the last write.
      continue;
    }
    stream_->hold();
    touched_.clear();
    befores_.clear();
    has_removed_ = false;
    std::optional<std::size_t> marker;  // In `touched_`: the import's, or the layouts. No write has both.
    apply(edit, *write, [&](std::uint64_t hash, const Change& change) {
      const Touched& touched = touch(hash, change.key, write->sequence);
      if (!copy_.prefixes().cover(change.key)) marker = &touched - touched_.data();
      const bool fits = edit.apply(hash, change);
      ValueMap::Entry* const after = copy_.values().find(hash, change.key);
      if (after) after->mark = write->sequence;
      has_removed_ |= !after;
      return fits;
    });
    updates_.clear();
    for (const auto& [hash, key, before] : touched_) {
      Update& update = updates_.emplace_back(Update{.key = key});
      if (before) update.before = std::string_view(befores_).substr(before->first, before->second);
      if (const ValueMap::Entry* const after = copy_.values().find(hash, key)) update.after = after->value();
    }
    if (stream_->is_drained() || !is_shown(*stream_->peek(deadline))) copy_afters();
    if (marker) std::rotate(updates_.begin(), updates_.begin() + *marker, updates_.begin() + *marker + 1);
    return Event<Update>{write->sequence, write->unix_us, std::span(updates_).subspan(marker ? 1 : 0)};
  } while (!stream_->is_drained() || deadline.left() > 0s);
  return std::nullopt;
}

}  // namespace tidecast::client
