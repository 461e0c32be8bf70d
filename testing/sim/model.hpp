// What writes mean, said again without the store's code.
#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "base/clock.hpp"
#include "writes/basis.hpp"
#include "writes/request.hpp"

namespace tidecast::sim {

constexpr std::array<std::string_view, 12> kKeys{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"};
constexpr std::array<std::string_view, 3> kClients{"ann", "bob", "cy"};
// One more client, whose name is claimed.
constexpr std::uint8_t kContested = kClients.size();
constexpr std::string_view kContestedName = "dee";
// And one whose name is claimed only while it is free, and then forgotten.
constexpr std::uint8_t kReused = kContested + 1;
constexpr std::string_view kReusedName = "eve";

// The lists of layouts that follow each other in a circle. The first is empty, and none covers one of kKeys.
constexpr std::size_t kLayoutLists = 3;
const layouts::Layouts& layout_list(std::size_t index);

// Its bytes are `number`, then `fill` up to `size`.
struct Value {
  std::int64_t number = 0;
  std::uint32_t size = 0;  // Zero if the key is absent.
  char fill = 0;
  Sequence written;

  bool matches(std::optional<std::string_view> bytes) const;
};

struct Write {
  struct Step {
    writes::Verb verb{};  // put, remove, add, at_most, absent or unchanged.
    std::uint8_t key = 0;
    Value value;  // For a verb other than put, only its number counts.
  };
  std::uint8_t client = 0;
  std::uint64_t request = 0;  // For ONCE. Zero without.
  std::vector<Step> steps;
  std::uint64_t claim = 0;  // That it is made under, or that it replaces.
  bool is_claim = false;
  std::int64_t token = 0;  // Of a claim.
  bool is_forget = false;  // Of the reused name.
  writes::Purpose purpose = writes::Purpose::writes;
  std::size_t layouts =
      0;  // The list that it takes to be in force. A declaration puts the next in its place.

  void encode(Buffer& requests) const;
};

// The state after one write, or one opening or site record. Versions form a tree, since primaries' logs may
// part.
struct Version {
  Version* parent = nullptr;
  std::size_t depth = 0;
  Epoch epoch;
  Sequence sequence;
  const Version* last_span = nullptr;  // The newest opening, up to this version, that skipped numbers.
  std::array<Value, kKeys.size()> values{};
  std::array<std::uint64_t, kReused + 1> last_requests{};
  struct Claim {
    std::uint64_t number = 0;
    std::uint64_t previous = 0;
    std::uint64_t inherited = 0;  // The requests made before it.
    std::int64_t token = 0;
    std::uint64_t first = 0;  // Its holder's first claim, which the later ones renewed.
  } claim;                    // Of the contested name.
  std::uint64_t reused_claim = 0;
  writes::Outcome outcome;  // Of the write that made it.

  std::size_t layouts = 0;
  std::uint64_t moves = 0;            // Of its site.
  const Version* original = nullptr;  // Of a write: itself, or what it copies from the site that decided it.
  bool is_site_record = false;

  // What has become of it.
  struct Fate {
    std::uint64_t voters_lost_before = 0;
    std::bitset<kVoters> held_by, synced_by, applied_by;  // At any time.
    std::optional<Instant> committed;
    bool is_acknowledged = false;
    bool is_denied = false;             // Its client was told that it was not applied.
    std::optional<std::uint64_t> hash;  // Of a table that was found to hold it.
  } fate;

  Version child();
  bool skips(Sequence number) const;

  struct Decision;
  Decision decide(const Write& write);
};

struct Version::Decision {
  writes::Outcome outcome;
  std::optional<Version> next;  // If the write takes a number.
};

}  // namespace tidecast::sim
