// The keys and values of a run. Keys are numbers until they go on the wire, and values are seeds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidecast::torture {

using Key = std::uint32_t;

// Money moves only within a book of accounts, so each book sums to zero.
constexpr Key kBookAccounts = 8;
constexpr Key kBooks = 64;
constexpr Key kFirstLimit = kBooks * kBookAccounts;
constexpr Key kLimits = 8;
constexpr Key kFirstBlob = kFirstLimit + kLimits;
constexpr Key kBlobs = 8;
constexpr Key kFirstRecord = kFirstBlob + kBlobs;
constexpr Key kRecords = 8192;
constexpr Key kFirstOrder = kFirstRecord + kRecords;
constexpr Key kOrders = 256;

// A session is one connection that writes without ONCE. It has keys of its own, and each of its writes puts
// its request number in the first, the head. So a read shows which writes of unknown outcome took effect.
// A session's client number is its head.
constexpr Key kFirstSession = kFirstOrder + kOrders;
constexpr Key kSessionKeys = 4;

constexpr bool is_order(Key key) { return key >= kFirstOrder && key < kFirstSession; }
constexpr Key session_head(std::uint32_t session) { return kFirstSession + session * kSessionKeys; }
constexpr bool is_session_head(Key key) {
  return key >= kFirstSession && (key - kFirstSession) % kSessionKeys == 0;
}

// Whether the key's number begins with these digits. 0 stands for every key.
inline bool is_fed(std::uint32_t digits, Key key) {
  return digits == 0 || std::to_string(key).starts_with(std::to_string(digits));
}

constexpr std::string_view kRoot = "torture";
// It is kRoot and one more part, which keep runs apart, and away from a user's keys.
std::string new_run_name();

// The run, the number, and the name of the layout if there is one. Some are binary, and some as long as
// allowed.
std::string key_name(const std::string& run, Key key);
// Empty if key_name() gives no such name.
std::optional<Key> key_named(const std::string& run, std::string_view name);

// The seed as a little-endian int64, then bytes drawn from it, cut to `size`.
std::string value_from(std::int64_t seed, std::size_t size);

}  // namespace tidecast::torture
