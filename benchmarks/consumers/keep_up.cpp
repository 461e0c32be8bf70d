// usage: keep_up changes|follow SERVER BYTES
//
// Follows every key of a cluster that starts empty, until its input ends. Another thread makes a write each
// millisecond. It prints a digest of the values that it ends with, and then for each of those writes its
// number, and the times at which it was acknowledged and at which the feed gave it.
#include <cstring>
#include <future>
#include <unordered_map>

#include "common.hpp"

namespace {

constexpr std::string_view kProbe = "probe";

struct Probe {
  std::uint64_t sequence;
  std::int64_t acknowledged_ns, fed_ns = 0;
};

std::vector<Probe> follow(tidecast::Client& client, auto& feed, auto take) {
  std::atomic<std::uint64_t> last = UINT64_MAX;
  const auto end = std::async(std::launch::async, [] { std::cin.get(); });
  auto probing = std::async(std::launch::async, [&] {
    std::vector<Probe> probes;
    // Once nobody else writes, it leaves the nodes time to stand at one number, as the load's checks need.
    for (int alone = 0; end.wait_for(alone < 100 ? 1ms : 200ms) == std::future_status::timeout;) {
      const std::uint64_t number =
          client.write(tidecast::Write().put(kProbe, std::to_string(probes.size()))).sequence;
      alone = !probes.empty() && number == probes.back().sequence + 1 ? alone + 1 : 0;
      probes.push_back({number, now_ns()});
    }
    last = probes.back().sequence;
    return probes;
  });
  std::vector<std::int64_t> fed;
  while (feed.sequence() < last) {
    const auto write = feed.next(100ms);
    if (!write) continue;
    if (write->changes.front().key == kProbe) fed.push_back(now_ns());
    for (const auto& change : write->changes) take(change);
  }
  std::vector<Probe> probes = probing.get();
  check(fed.size() == probes.size(), "a probe is lost or doubled");
  for (std::size_t at = 0; at < fed.size(); ++at) probes[at].fed_ns = fed[at];
  return probes;
}

// Keeps the changes, so that they can be applied once nothing is being timed.
class Tape {
 public:
  explicit Tape(std::size_t bytes) : bytes_(bytes, 1) { bytes_.clear(); }

  void add(const tidecast::Change& change) {
    const Head head{change.kind, change.offset, static_cast<std::uint32_t>(change.key.size()),
                    static_cast<std::uint32_t>(change.bytes.size())};
    bytes_.append(reinterpret_cast<const char*>(&head), sizeof head).append(change.key).append(change.bytes);
  }

  std::unordered_map<std::string_view, std::string> play() const {
    std::unordered_map<std::string_view, std::string> values;
    for (std::string_view rest = bytes_; !rest.empty();) {
      Head head{};
      std::memcpy(&head, rest.data(), sizeof head);
      const std::string_view key = rest.substr(sizeof head, head.key_size),
                             bytes = rest.substr(sizeof head + key.size(), head.size);
      if (head.kind == tidecast::Change::Kind::put) values[key] = bytes;
      if (head.kind == tidecast::Change::Kind::patch) values.at(key).replace(head.offset, head.size, bytes);
      if (head.kind == tidecast::Change::Kind::remove) values.erase(key);
      rest.remove_prefix(sizeof head + key.size() + bytes.size());
    }
    return values;
  }

 private:
  struct Head {
    tidecast::Change::Kind kind;
    std::uint32_t offset, key_size, size;
  };

  std::string bytes_;
};

}  // namespace

int main(int count, char** words) {
  const Arguments given(words + 1, words + count);
  tidecast::Client client({.servers = {given.at(1)}, .name = "probe", .timeout = 1min});
  std::uint64_t digest = 0;
  const auto add = [&](std::string_view key, std::string_view value) {
    // An export has the layouts in its heading, and not as a row.
    if (key != "tidecast:layouts") digest += add_to_crc(add_to_crc(0, key), value);
  };
  std::vector<Probe> probes;
  if (given[0] == "changes") {
    Tape tape(std::stoull(given.at(2)));
    tidecast::ChangeFeed feed = client.changes({});
    std::cout << "ready\n" << std::flush;
    probes = follow(client, feed, [&](const tidecast::Change& change) { tape.add(change); });
    for (const auto& [key, value] : tape.play()) add(key, value);
  } else {
    tidecast::ValueFeed feed = client.follow({});
    std::cout << "ready\n" << std::flush;
    probes = follow(client, feed, [](const tidecast::Update&) {});
    for_each_value(feed, add);
  }
  std::cout << digest << '\n';
  for (const auto& [sequence, acknowledged, fed] : probes)
    std::cout << sequence << ' ' << acknowledged << ' ' << fed << '\n';
}
