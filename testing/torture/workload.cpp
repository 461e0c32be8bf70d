#include "torture/workload.hpp"

#include <cmath>

#include "base/types.hpp"

namespace tidecast::torture {
namespace {

using Clauses = std::vector<Clause>;

constexpr std::uint32_t kAccountBytes = 40;
constexpr std::int64_t kLimit = 1000;

// In [0, count), with odds that fall as 1 / rank.
std::uint32_t skewed(Random& random, std::uint32_t count) {
  return std::min(static_cast<std::uint32_t>(std::pow(count + 1, random.fraction())) - 1, count - 1);
}

std::uint32_t below(Random& random, std::uint32_t bound) { return random.below(bound); }
std::int64_t any_seed(Random& random) { return static_cast<std::int64_t>(random.next()); }
Key any_record(Random& random) { return kFirstRecord + skewed(random, kRecords); }
Key any_book(Random& random) { return skewed(random, kBooks) * kBookAccounts; }

Clause put_record(Random& random, Key key, Verb verb = Verb::put) {
  return {verb, key, 0, random.chance(0.5) ? 400 : skewed(random, 3000), any_seed(random)};
}

Clause change_record(Random& random) {
  const Key key = any_record(random);
  const double dice = random.fraction();
  if (dice < 0.4) return put_record(random, key);
  if (dice < 0.5) return put_record(random, key, Verb::put_default);
  if (dice < 0.6) return {Verb::remove, key};
  if (dice < 0.65) return {Verb::add, key, skewed(random, 400), 0, any_seed(random) | 1};  // May overflow.
  return {Verb::patch, key, skewed(random, 400), 1 + below(random, 32), any_seed(random)};
}

Clause change_blob(Random& random) {
  const Key key = kFirstBlob + below(random, kBlobs);
  if (random.chance(0.3))
    return {Verb::patch, key, skewed(random, kMaxValueBytes), 1 + skewed(random, 60'000), any_seed(random)};
  const std::uint32_t size = random.chance(0.3) ? kMaxValueBytes : below(random, kMaxValueBytes);
  return {Verb::put, key, 0, size, any_seed(random)};
}

// The legs are far apart when much comes `between`, so half a write leaves a book out of balance.
Clauses transfer(Random& random, const Clauses& between = {}) {
  const Key book = any_book(random);
  const Key from = book + below(random, kBookAccounts);
  const Key to = book + below(random, kBookAccounts);
  const std::int64_t amount = 1 + below(random, 500);
  Clauses clauses{{Verb::put_default, from, 0, kAccountBytes, 0}, {Verb::add, from, 0, 0, -amount}};
  clauses.insert(clauses.end(), between.begin(), between.end());
  clauses.push_back({Verb::put_default, to, 0, kAccountBytes, 0});
  clauses.push_back({Verb::add, to, 0, 0, amount});
  clauses.push_back({Verb::at_least, from, 0, 0, -10 * kLimit});
  return clauses;
}

Clauses reserve_or_release(Random& random) {
  const Key key = kFirstLimit + skewed(random, kLimits);
  const std::int64_t amount = 1 + below(random, kLimit / 3);
  const bool reserves = random.chance(0.55);
  return {{Verb::put_default, key, 0, sizeof amount, 0},
          {Verb::add, key, 0, 0, reserves ? amount : -amount},
          reserves ? Clause{Verb::at_most, key, 0, 0, kLimit} : Clause{Verb::at_least, key, 0, 0, 0}};
}

// The bound is another limit, so other clients move it meanwhile, and at times this write does.
Clauses reserve_under_stored_bound(Random& random) {
  const Key key = kFirstLimit + skewed(random, kLimits);
  const Key bound = kFirstLimit + skewed(random, kLimits);
  const std::int64_t amount = 1 + below(random, kLimit / 3);
  const bool reserves = random.chance(0.5);
  Clauses clauses{{Verb::add, key, 0, 0, reserves ? amount : -amount}};
  if (random.chance(0.1)) clauses.push_back({Verb::put, bound, 0, sizeof amount, below(random, kLimit)});
  if (random.chance(0.01)) clauses.push_back({Verb::remove, bound});
  clauses.push_back({reserves ? Verb::at_most_key : Verb::at_least_key, key, 0, 0, bound});
  return clauses;
}

// Few random bytes are an integer, so this puts one anywhere in a record.
Clause patch_integer(Random& random) {
  return {Verb::patch, any_record(random), skewed(random, 400), 8, any_seed(random) >> 10};
}

// Either may be missing, too short, text, or just changed.
Clauses compare_records(Random& random) {
  const Verb verb = random.chance(0.5) ? Verb::at_most_key : Verb::at_least_key;
  const Clause value = patch_integer(random), bound = patch_integer(random);
  const Clause compare{verb, value.key, value.offset, bound.offset, bound.key};
  return random.chance(0.8) ? Clauses{value, bound, compare} : Clauses{change_record(random), compare};
}

Clauses many_small_puts(Random& random) {
  Clauses clauses(kMaxClauses - 6);  // The transfer around them and ONCE make up the limit.
  for (Clause& clause : clauses)
    clause = {Verb::put, kFirstRecord + below(random, kRecords), 0, below(random, 64), any_seed(random)};
  return clauses;
}

// Eight digits, or bytes one step from them, meet a clause that takes an int64.
Clauses mistake_text(Random& random) {
  constexpr std::int64_t kZeros = 0x3030303030303030;
  const Key key = any_record(random);
  const std::int64_t start = (random.chance(0.5) ? kZeros : (std::int64_t{1} << 53) - 8) + below(random, 10);
  return {{Verb::put, key, 0, sizeof start, start},
          {random.chance(0.5) ? Verb::add : Verb::at_least, key, 0, 0, below(random, 16)}};
}

// The sum may leave the range.
Clauses add_within_record(Random& random) {
  const Clause patch = patch_integer(random);
  return {patch, {Verb::add, patch.key, patch.offset, 0, any_seed(random) >> 10}};
}

Clauses compare_and_put(Random& random) {
  const Key key = any_record(random);
  const Clause patch{Verb::patch, key, skewed(random, 400), 1 + below(random, 64), any_seed(random)};
  return {patch,
          {Verb::equals, key, patch.offset, std::min(64U, patch.size + below(random, 2)), patch.number},
          put_record(random, any_record(random))};
}

// It may be empty, and may begin or end past the end of the value.
Part any_range(Random& random, Key key) {
  const std::uint32_t most = key >= kFirstBlob && key < kFirstRecord ? kMaxValueBytes : 600;
  return {key, skewed(random, most), skewed(random, most)};
}

}  // namespace

Clauses draw_write(Random& random, std::uint64_t recent) {
  const double dice = random.fraction();
  if (dice < 0.0001) return transfer(random, many_small_puts(random));
  if (dice < 0.0002) return transfer(random, {change_blob(random), change_blob(random), change_blob(random)});
  if (dice < 0.0006) return transfer(random, {change_blob(random)});
  if (dice < 0.3) return transfer(random);
  if (dice < 0.4) return transfer(random, {change_record(random), change_record(random)});
  if (dice < 0.44) return reserve_under_stored_bound(random);
  if (dice < 0.55) return reserve_or_release(random);
  const Key key = any_record(random);
  if (dice < 0.62)
    return {{Verb::unchanged, key, 0, 0, static_cast<std::int64_t>(recent)}, put_record(random, key)};
  if (dice < 0.67) return {change_record(random), {Verb::absent, key}, put_record(random, key)};
  if (dice < 0.68) return mistake_text(random);
  if (dice < 0.7) return compare_and_put(random);
  if (dice < 0.72) return compare_records(random);
  if (dice < 0.74) return add_within_record(random);
  return {change_record(random)};
}

Clauses draw_session_write(Random& random, Key head, std::uint64_t request) {
  Clauses clauses{{Verb::put, head, 0, sizeof request, static_cast<std::int64_t>(request)}};
  for (Key key = head + 1; key < head + kSessionKeys; ++key) {
    if (random.chance(0.6)) clauses.push_back({Verb::put, key, 0, skewed(random, 600), any_seed(random)});
    if (random.chance(0.1)) clauses.push_back({Verb::remove, key});
  }
  if (random.chance(0.03)) clauses.push_back({Verb::absent, head});  // Always fails.
  return clauses;
}

std::vector<Part> draw_read(Random& random, std::uint32_t sessions, bool with_ranges) {
  std::vector<Part> parts;
  const auto add_run = [&](Key first, Key count, std::uint32_t length = Part::kAll) {
    for (Key key = first; key < first + count; ++key) parts.push_back({key, 0, length});
  };
  const auto add_any_part = [&](Key key) {
    parts.push_back(with_ranges ? any_range(random, key) : Part{key});
  };
  const double dice = random.fraction();
  if (dice < 0.4) add_run(any_book(random), kBookAccounts, with_ranges ? 8 + below(random, 40) : Part::kAll);
  if (dice < 0.001) add_any_part(kFirstBlob + below(random, kBlobs));
  if (dice < 0.0002)  // A reply of over 1 MiB takes a path of its own.
    add_run(kFirstBlob, kBlobs);
  if (dice > 0.4 && dice < 0.5) add_any_part(kFirstLimit + skewed(random, kLimits));
  if (dice > 0.5 && dice < 0.65 && sessions > 0)
    add_run(session_head(sessions - 1 - skewed(random, sessions)), kSessionKeys);
  const std::size_t records = dice > 0.999 ? kMaxReadKeys : below(random, 3) + (parts.empty() ? 1 : 0);
  for (std::size_t i = 0; i < records; ++i)
    add_any_part(i > 0 && random.chance(0.2) ? parts.back().key : any_record(random));
  return parts;
}

std::vector<Part> draw_hottest(Random& random) {
  std::vector<Part> parts{{kFirstLimit}, {kFirstRecord}};
  if (random.chance(0.5)) return {parts[below(random, 2)]};
  for (Key key = 0; key < kBookAccounts; ++key) parts.push_back({key});
  return parts;
}

std::vector<Part> draw_integers(Random& random) {
  std::vector<Part> parts{{kFirstLimit + skewed(random, kLimits), 0, sizeof(std::int64_t)}};
  const Key book = any_book(random);
  for (Key key = book; key < book + kBookAccounts; ++key) parts.push_back({key, 0, sizeof(std::int64_t)});
  return parts;
}

}  // namespace tidecast::torture
