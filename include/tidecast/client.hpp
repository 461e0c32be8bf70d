// The network client: writes that are never applied twice, and reads that never go back in time without a
// `discarded` refusal first.
#pragma once

#include <stdexcept>
#include <vector>

#include "tidecast/feed.hpp"
#include "tidecast/reader.hpp"
#include "tidecast/write.hpp"

namespace tidecast {

namespace client {
class Roster;
}

struct ClientOptions {
  // Any nodes, as "host:port". Reads prefer them in this order. With two sites, name some at each.
  std::vector<std::string> servers;
  // Needed only to write. The first write or last_request() claims it, which fences every earlier holder.
  std::string name;

  std::string user = "default";
  std::string password;          // Empty: no login.
  std::filesystem::path tls_ca;  // Empty: plain TCP.

  // How long a call looks for a primary that answers before it throws Unavailable.
  std::chrono::milliseconds timeout{10'000};
  // How long the primary may be silent before another node is tried. It grows while one primary exceeds it.
  std::chrono::milliseconds silence{1'000};
  // How long a node may hold a read for freshness. Empty: as the node is configured.
  std::optional<std::chrono::microseconds> patience;
  // How many nodes a read tries before it is refused.
  std::size_t read_tries = 3;
  // How long a node may be silent, beyond `patience`, before a read tries another. If none has answered, the
  // last try waits for `silence`.
  std::chrono::milliseconds read_timeout{50};
  // Only for a FallbackReader: how long a read may take in all.
  std::chrono::milliseconds fallback_timeout{10};
  // For reads from nodes. Reader::set_max_age() says what it gains, and why it is off.
  std::chrono::microseconds max_age{0};
};

inline constexpr std::size_t kMostBatchQueries = 16'384;
// Throws std::length_error if there are more.
void check_batch_size(std::size_t queries);

// No primary answered in time. Pending writes stay pending, and the next call tries again.
class Unavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A write that was acknowledged is lost, since the other site was promoted without it. If it was this
// client's own, no pending write is applied there, and the client never writes again.
class Discarded : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// It connects on first use, and throws std::runtime_error for a wrong address, password or certificate.
// Pending writes may or may not be applied if it is destroyed. It stays with the first cluster that answers,
// and follows that to its second site.
//
// Threads may share it. Their writes go through one pipeline, but "pending" means those of the calling
// thread, which alone gets their outcomes. Destroy it only once no call is running.
//
// It belongs to the process that first uses it. In a child of that process, every call but pending(),
// sequence() and disconnect() throws std::logic_error, and destroying it does nothing to the parent.
class Client : public ReadForms<Client> {
 public:
  explicit Client(const ClientOptions& options);
  // For Tidecast's own tools: it stays with the cluster that they have found.
  Client(const ClientOptions& options, const client::Roster& known);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // The same client, with pending writes and read results that belong to the session and not to a thread.
  // It is for a task that moves between threads, and one at a time may use it. It may outlive this object.
  Client session();

  // Gives the keys that match `pattern` named fields, as declare("account:?", "limit INT state TEXT 8") does,
  // or adds fields at the end of their layout. It is safe to repeat, and returns a number at which it holds.
  // Throws std::runtime_error with the node's refusal, as when such keys exist already. The node scans its
  // table first, which must take less than `timeout`.
  SequenceNumber declare(std::string_view pattern, std::string_view fields);
  // The same over keys that exist, if `tidecast layout check` would find nothing wrong with them.
  SequenceNumber adopt(std::string_view pattern, std::string_view fields);
  // Only while no key matches. It needs the client's name, and takes that as a write does. All three throw as
  // last_outcome() does once the client is fenced or has lost a write.
  SequenceNumber drop_layout(std::string_view pattern);
  // The active layouts, each as its pattern and fields. It is a read, which throws Discarded in place of that
  // one refusal, and Unavailable for any other.
  std::vector<std::string> layouts();

  // submit(), then next(). Throws std::logic_error if other writes are pending.
  [[nodiscard]] Outcome write(const Write& write);

  // Queues a write. They are sent in batches, and by flush(), poll() and a next() that has to wait. Waits if
  // 8,192 writes or 16 MiB are unanswered. If it throws, the write was not queued.
  void submit(const Write& write);
  void flush();
  // The outcome of the oldest pending write. Throws std::logic_error if there is none.
  [[nodiscard]] Outcome next();
  // The same if it has arrived. Waits only to find a new primary, or after `full` or `rejected`.
  [[nodiscard]] std::optional<Outcome> poll();
  // Writes that were submitted, and whose outcome has not been taken.
  std::size_t pending() const;
  // Whether next() would return at once.
  bool has_outcome() const;
  // Whether submit() would return at once, and the wait until it would. Other threads may use the room up.
  bool has_room() const;
  void make_room();

  // The number of the last write submitted under this name, by this Client or an earlier one. The next
  // write gets one more.
  std::uint64_t last_request();
  // What became of that write, or nothing if there was none. No write may be pending.
  std::optional<Outcome> last_outcome();
  // Drops the cluster's record of this name, so that numbers start again at 1. No write may be pending.
  // This and last_outcome() throw std::runtime_error if the client is fenced.
  void forget();
  // Waits until the second site has synced that write, so that no promotion can lose it. False at the
  // timeout. Throws Discarded if it is lost, and std::runtime_error if the site has no partner.
  [[nodiscard]] bool wait_remote(SequenceNumber sequence, std::chrono::milliseconds timeout);

  // State no older than sequence(). If no node answers, it is refused as stale, for the reason "unreachable".
  // The views are valid until this thread's next read, or if it has ended, for as long as this object.
  [[nodiscard]] Reading read_after(SequenceNumber sequence, Keys keys);
  // The same for chosen bytes of each value.
  [[nodiscard]] Reading read_ranges_after(SequenceNumber sequence, Ranges ranges);
  // As in Reader.
  [[nodiscard]] FieldReading read_fields_after(SequenceNumber sequence, Fields fields);
  [[nodiscard]] RecordReading read_records_after(SequenceNumber sequence, Keys keys);
  using ReadForms::read_after;
  using ReadForms::read_fields_after;
  using ReadForms::read_ranges_after;
  using ReadForms::read_records_after;

  // Makes many reads in one round trip, and returns one Reading for each. Each has its own number, which is
  // no lower than sequence() was, or its own refusal: "forbidden" if the login may not read it. Those that a
  // node does not serve go on to the next. Throws std::length_error beyond kMostBatchQueries, or 256 MiB of
  // values. Unlike the others, these results end with their thread.
  [[nodiscard]] std::span<const Reading> read_batch(std::span<const Query> queries);
  [[nodiscard]] std::span<const FieldReading> read_fields_batch(std::span<const FieldQuery> queries);

  // As Reader::list(), and no older than sequence().
  [[nodiscard]] Listing list(std::string_view prefix, ListCursor cursor);
  // As Reader::find(), and no older than sequence(). It asks each of `servers` and the voters until one has
  // the pattern.
  [[nodiscard]] GroupPage find(std::string_view pattern, Keys parts, std::string_view cursor = {},
                               SequenceNumber after = 0);
  [[nodiscard]] GroupPage find(std::string_view pattern, std::initializer_list<std::string_view> parts,
                               std::string_view cursor = {}, SequenceNumber after = 0) {
    return find(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }
  // The same with their fields, which takes a second round trip.
  [[nodiscard]] RecordPage find_records(std::string_view pattern, Keys parts, std::string_view cursor = {},
                                        SequenceNumber after = 0);
  [[nodiscard]] RecordPage find_records(std::string_view pattern,
                                        std::initializer_list<std::string_view> parts,
                                        std::string_view cursor = {}, SequenceNumber after = 0) {
    return find_records(pattern, Keys(parts.begin(), parts.size()), cursor, after);
  }

  // These three wait for a node, and the last two for a snapshot or a file to load. They throw FeedBroken and
  // Unavailable, and need only the `read` role.
  // The acknowledged writes, as puts, patches and removals.
  [[nodiscard]] ChangeFeed changes(const ChangeOptions& options);
  // The same writes, as each key's whole value before and after.
  [[nodiscard]] ValueFeed follow(const MirrorOptions& options);
  // A mirror for checks. Threads of its own keep it current and save it, and start it again from a snapshot
  // if it has fallen behind the log.
  [[nodiscard]] Mirror mirror(const MirrorOptions& options);

  // The highest sequence number that a write, a read, a feed or a mirror has shown, on any thread. Pass it
  // to Reader::read_after().
  SequenceNumber sequence() const;

  // Closes the connections that no call is using. Pending writes stay pending, and later calls connect again.
  void disconnect();

 private:
  struct State;
  explicit Client(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tidecast
