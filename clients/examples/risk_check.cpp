// A pre-trade risk check. It reads "ACCOUNT AMOUNT" lines, and prints APPROVE or BLOCK for each.
// Any doubt blocks the trade. It needs the first two of these layouts, and the others for what follows:
//
//   LAYOUT account:? limit INT exposure INT
//   LAYOUT gross_limit:? INT
//   LAYOUT position:?:* INT
//   LAYOUT mark:? INT
//
// An account that has a gross_limit:ACCOUNT is also checked against each position:ACCOUNT:INSTRUMENT, as
// position_keeper.py books them. For that, its own node and some others need
// `find.patterns = ["position:?:*"]`.
//
// It logs in as `tidecast` commands do, with TIDECAST_USER, TIDECAST_PASSWORD_FILE and TIDECAST_TLS_CA.
#include <array>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <sstream>
#include <tidecast/fallback_reader.hpp>
#include <tuple>

namespace {

tidecast::ClientOptions options_for(const std::string& server, const std::string& desk) {
  tidecast::ClientOptions options{.servers = {server}, .name = desk};
  if (const char* user = std::getenv("TIDECAST_USER")) options.user = user;
  if (const char* authority = std::getenv("TIDECAST_TLS_CA")) options.tls_ca = authority;
  if (const char* path = std::getenv("TIDECAST_PASSWORD_FILE")) {
    std::ifstream file(path);
    if (!(file >> options.password))
      throw std::runtime_error(std::string("cannot read a password from ") + path);
    if (options.password.starts_with("\xef\xbb\xbf")) options.password.erase(0, 3);  // A byte-order mark.
  }
  options.fallback_timeout = std::chrono::seconds(1);  // Here a late answer is better than a blocked trade.
  return options;
}

// Returns why the account's long and short positions together do not fit in `room`, if they do not. No guard
// can cover a group, so this holds at the number of the read.
std::optional<std::string> check_positions(tidecast::FallbackReader& reader, const std::string& account,
                                           std::int64_t room, tidecast::SequenceNumber after) {
  const tidecast::RecordPage positions = reader.find_records("position:?:*", {account}, {}, after);
  if (!positions) return "refused: " + std::string(positions.reason);
  if (!positions.cursor.empty()) return "too many positions to read at once";
  for (const tidecast::Record& record : positions.records) {
    const std::int64_t position = record["value"].integer();
    if (position > room || position < -room) return "over the gross limit";
    room -= std::abs(position);
  }
  return std::nullopt;
}

// Returns why the trade is blocked, or nothing once its headroom is reserved.
std::optional<std::string> check(tidecast::FallbackReader& reader, tidecast::Client& client,
                                 const std::string& account, std::int64_t amount) try {
  if (amount <= 0) return "the amount is not positive";
  const std::string key = "account:" + account, gross_key = "gross_limit:" + account;
  const std::array<tidecast::Field, 3> fields{{{key, "limit"}, {key, "exposure"}, {gross_key}}};

  // The local read turns most bad trades away without a round trip.
  const tidecast::FieldReading reading = reader.read_fields_after(client.sequence(), fields);
  // If a promotion has lost a reservation, this throws tidecast::Discarded, and the program must start again.
  if (reading.refusal == tidecast::Refusal::discarded) std::ignore = client.write({});
  // The reader has already asked every node that it may trust. Never use an earlier value instead, nor a read
  // through the client: the local node may be refusing because the others have lost writes.
  if (!reading) return "refused: " + std::string(reading.reason);
  if (!reading.fields[0]) return "unknown account";
  const std::int64_t limit = reading.fields[0].integer();
  if (amount > limit || reading.fields[1].integer() > limit - amount) return "over the limit";
  if (reading.fields[2]) {
    const std::int64_t gross_limit = reading.fields[2].integer();
    if (amount > gross_limit) return "over the gross limit";
    if (auto objection = check_positions(reader, account, gross_limit - amount, reading.sequence))
      return objection;
  }

  // Another desk may have read the same headroom, or the limit may have been lowered since, so only the
  // guarded write approves.
  const tidecast::Outcome outcome =
      client.write(tidecast::Write().add(key, "exposure", amount).at_most_key(key, "exposure", key, "limit"));
  if (outcome.status == tidecast::Outcome::Status::fenced) throw std::runtime_error(outcome.reason);
  if (outcome.status == tidecast::Outcome::Status::unknown) return "may be reserved: " + outcome.reason;
  if (!outcome) return "not reserved: " + outcome.reason;
  return std::nullopt;
} catch (const std::logic_error& error) {
  return error.what();  // A field is missing, or is no integer.
}

// A node is fresh if it has what the primary has. Fills that are still waiting in their feed's client show
// only in mark:FEED, the time in microseconds since 1970 up to which that feed has booked them all.
std::optional<std::string> check_feed(tidecast::FallbackReader& reader, const std::string& feed) try {
  constexpr std::int64_t kMostAgeUs = 1'000'000;
  const std::string key = "mark:" + feed;
  const tidecast::FieldReading reading = reader.read_fields({{key}});
  if (!reading) return "refused: " + std::string(reading.reason);
  if (!reading.fields[0]) return "feed " + feed + " has no mark";
  const std::int64_t mark_us = reading.fields[0].integer();
  const std::int64_t now_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  if (mark_us < now_us - kMostAgeUs) return "feed " + feed + " is late";
  if (mark_us > now_us + kMostAgeUs) return "feed " + feed + " has a mark in the future";
  return std::nullopt;
} catch (const std::logic_error& error) {
  return error.what();
}

// The whole line must be understood: 1,000,000 is not 1.
std::optional<std::string> check_line(tidecast::FallbackReader& reader, tidecast::Client& client,
                                      const std::vector<std::string>& feeds, const std::string& line) {
  std::string account, digits, more;
  std::istringstream(line) >> account >> digits >> more;
  std::int64_t amount = 0;
  const char* const end = digits.data() + digits.size();
  const auto [stop, error] = std::from_chars(digits.data() + digits.starts_with('+'), end, amount);
  if (error != std::errc{} || stop != end || !more.empty()) return "expected ACCOUNT AMOUNT, in plain digits";
  // The marks are read first, so that the account's values include every fill that they cover.
  for (const std::string& feed : feeds) {
    if (auto objection = check_feed(reader, feed)) return objection;
  }
  return check(reader, client, account, amount);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 4) throw std::invalid_argument("usage: risk_check TABLE_FILE HOST:PORT DESK [FEED...]");
  const std::vector<std::string> feeds(argv + 4, argv + argc);
  const tidecast::ClientOptions options = options_for(argv[2], argv[3]);
  auto reader = tidecast::FallbackReader::open(argv[1], options);
  tidecast::Client client(options);

  for (std::string line; std::getline(std::cin >> std::ws, line);) {
    const auto objection = check_line(reader, client, feeds, line);
    std::cout << (objection ? "BLOCK " + *objection : "APPROVE") << '\n';
  }
} catch (const std::exception& error) {
  // After tidecast::Unavailable the last reservation may stand, which errs on the safe side.
  std::cout << "BLOCK " << error.what() << '\n';
  return 1;
}
