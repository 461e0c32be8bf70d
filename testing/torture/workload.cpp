#include "torture/workload.hpp"

#include <cmath>

#include "base/types.hpp"
#include "torture/fields.hpp"

namespace tidecast::torture {
namespace {

using Clauses = std::vector<Clause>;

constexpr std::int64_t kLimit = 1000;
constexpr std::uint32_t kMostCompared = 64;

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

Key any_order(Random& random) { return kFirstOrder + skewed(random, kOrders); }

// Of any size, so that sums leave the range.
std::int64_t any_integer(Random& random) {
  return any_seed(random) % (random.chance(0.5) ? kLargestInteger : kLimit);
}

// Draws clauses on orders. An order may be missing, or lack the fields that were added.
class Orders {
 public:
  Orders(Random& random, std::uint32_t fields) : random_(random), fields_(fields) {}

  const Field& any_integer_field() {
    return field(any_index([](const Field& each) { return each.type == Field::Type::integer; }));
  }

  Clause change(Key key) {
    const double dice = random_.fraction();
    if (dice < 0.2) return whole(key, Verb::put_fields);
    if (dice < 0.35) return whole(key, Verb::default_fields);
    if (dice < 0.45) return {Verb::remove, key};
    if (dice < 0.7) return {Verb::add, key, any_integer_field().offset, 0, any_integer(random_)};
    if (dice < 0.8) return patch_bytes(key);
    return {Verb::patch_fields, key, 0, 1 + below(random_, first_fields(fields_)), any_seed(random_)};
  }

  // Each clause meets what the earlier ones have made.
  Clauses change_often() {
    const Key key = any_order(random_);
    Clauses clauses(1 + below(random_, 4));
    for (Clause& clause : clauses) clause = change(key);
    return clauses;
  }

  Clauses change_if_unchanged(std::uint64_t recent) {
    const Key key = any_order(random_);
    return {whole(key, Verb::default_fields),
            {Verb::unchanged, key, 0, 0, static_cast<std::int64_t>(recent)},
            change(key)};
  }

  // Either may be missing, too short, or just changed.
  Clauses compare() {
    const Verb verb = random_.chance(0.5) ? Verb::at_most_key : Verb::at_least_key;
    const Clause value = set_integer(any_integer(random_)), bound = set_integer(any_integer(random_));
    const Clause guard{verb, value.key, value.offset, bound.offset, bound.key};
    return random_.chance(0.6) ? Clauses{value, bound, guard} : Clauses{change(value.key), guard};
  }

  // The sum may leave the range.
  Clauses add() {
    const Clause patch = set_integer(any_integer(random_));
    return {random_.chance(0.5) ? patch : whole(patch.key, Verb::default_fields),
            {Verb::add, patch.key, patch.offset, 0, any_integer(random_)}};
  }

  // A few steps from either end of the range, a sum or a guard goes either way.
  Clauses meet_edge() {
    const std::int64_t sign = random_.chance(0.5) ? 1 : -1;
    const auto near_edge = [&] { return sign * (kLargestInteger - below(random_, 8)); };
    const Clause patch = set_integer(near_edge());
    if (random_.chance(0.5))
      return {patch, {Verb::add, patch.key, patch.offset, 0, sign * below(random_, 8)}};
    return {patch,
            {random_.chance(0.5) ? Verb::at_most : Verb::at_least, patch.key, patch.offset, 0, near_edge()}};
  }

  // The field is equal if the first clause has just set it.
  Clauses test_and_change() {
    const Clause first = change(any_order(random_));
    const std::uint32_t index = any_index([](const Field& each) { return each.size <= kMostCompared; });
    return {first, {Verb::equals_field, first.key, 0, 1U << index, first.number}, change(any_order(random_))};
  }

 private:
  static const Field& field(std::uint32_t index) { return kOrderLayout.fields[index]; }

  std::uint32_t any_index(bool (*suits)(const Field&)) {
    for (;;)
      if (const std::uint32_t index = below(random_, fields_); suits(field(index))) return index;
  }

  Clause whole(Key key, Verb verb) {
    const std::uint32_t left_out =
        random_.chance(0.5) ? 0 : below(random_, fields_ - kOrderLayout.required + 1);
    // Records from the same small seed are equal, so a put may change little or nothing.
    return {verb, key, 0, first_fields(fields_ - left_out),
            random_.chance(0.3) ? below(random_, 2) : any_seed(random_)};
  }

  Clause set_integer(std::int64_t number) {
    const Field& chosen = any_integer_field();
    return {Verb::patch_fields, any_order(random_), chosen.offset, 1U << (&chosen - &field(0)), number};
  }

  Clause patch_bytes(Key key) {
    const Field& chosen = field(any_index([](const Field& each) { return each.type == Field::Type::bytes; }));
    const std::uint32_t start = below(random_, chosen.size);
    return {Verb::patch, key, chosen.offset + start, 1 + skewed(random_, chosen.size - start),
            any_seed(random_)};
  }

  Random& random_;
  const std::uint32_t fields_;
};

Clause change_record(Random& random, Orders& orders) {
  const Key key = any_record(random);
  const double dice = random.fraction();
  if (dice < 0.4) return put_record(random, key);
  if (dice < 0.5) return put_record(random, key, Verb::put_default);
  if (dice < 0.6) return {Verb::remove, key};
  if (dice < 0.65) return orders.change(any_order(random));
  return {Verb::patch, key, skewed(random, 400), 1 + below(random, 32), any_seed(random)};
}

Clause change_blob(Random& random) {
  const Key key = kFirstBlob + below(random, kBlobs);
  if (random.chance(0.3))
    return {Verb::patch, key, skewed(random, kMaxValueBytes), 1 + skewed(random, 60'000), any_seed(random)};
  const std::uint32_t size = random.chance(0.3) ? kMaxValueBytes : below(random, kMaxValueBytes);
  return {Verb::put, key, 0, size, any_seed(random)};
}

Clause open_account(Key key) {
  return {Verb::default_fields, key, 0, first_fields(kAccountLayout.required), 0};
}

// The legs are far apart when much comes `between`, so half a write leaves a book out of balance.
Clauses transfer(Random& random, const Clauses& between = {}) {
  const Key book = any_book(random);
  const Key from = book + below(random, kBookAccounts);
  const Key to = book + below(random, kBookAccounts);
  const std::int64_t amount = 1 + below(random, 500);
  Clauses clauses{open_account(from), {Verb::add, from, 0, 0, -amount}};
  clauses.insert(clauses.end(), between.begin(), between.end());
  clauses.push_back(open_account(to));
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

Clauses many_small_puts(Random& random) {
  Clauses clauses(kMaxClauses - 6);  // The transfer around them and ONCE make up the limit.
  for (Clause& clause : clauses)
    clause = {Verb::put, kFirstRecord + below(random, kRecords), 0, below(random, 64), any_seed(random)};
  return clauses;
}

Clauses compare_and_put(Random& random) {
  const Key key = any_record(random);
  const Clause patch{Verb::patch, key, skewed(random, 400), 1 + below(random, 64), any_seed(random)};
  return {
      patch,
      {Verb::equals, key, patch.offset, std::min(kMostCompared, patch.size + below(random, 2)), patch.number},
      put_record(random, any_record(random))};
}

// It may be empty, and may begin or end past the end of the value.
Part any_range(Random& random, Key key) {
  const std::uint32_t most = key >= kFirstBlob && key < kFirstRecord ? kMaxValueBytes : 600;
  return {key, skewed(random, most), skewed(random, most)};
}

}  // namespace

Clauses draw_write(Random& random, std::uint64_t recent, std::uint32_t order_fields) {
  Orders orders(random, order_fields);
  const double dice = random.fraction();
  if (dice < 0.0001) return transfer(random, many_small_puts(random));
  if (dice < 0.0002) return transfer(random, {change_blob(random), change_blob(random), change_blob(random)});
  if (dice < 0.0006) return transfer(random, {change_blob(random)});
  if (dice < 0.3) return transfer(random);
  if (dice < 0.4) return transfer(random, {change_record(random, orders), change_record(random, orders)});
  if (dice < 0.44) return reserve_under_stored_bound(random);
  if (dice < 0.55) return reserve_or_release(random);
  const Key key = any_record(random);
  if (dice < 0.62)
    return {{Verb::unchanged, key, 0, 0, static_cast<std::int64_t>(recent)}, put_record(random, key)};
  if (dice < 0.67) return {change_record(random, orders), {Verb::absent, key}, put_record(random, key)};
  if (dice < 0.68) return orders.meet_edge();
  if (dice < 0.7) return compare_and_put(random);
  if (dice < 0.72) return orders.compare();
  if (dice < 0.74) return orders.add();
  if (dice < 0.76) return orders.test_and_change();
  if (dice < 0.77) return orders.change_if_unchanged(recent);
  if (dice < 0.8) return orders.change_often();
  return {change_record(random, orders)};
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
  if (dice > 0.65 && dice < 0.8) add_any_part(any_order(random));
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

std::vector<Part> draw_fields(Random& random, std::uint32_t order_fields) {
  const Key key = any_order(random);
  std::vector<Part> parts;
  for (const Field& field : fields_in(key, 1 | below(random, first_fields(order_fields) + 1)))
    parts.push_back({key, field.offset, field.size});
  return parts;
}

std::vector<Part> draw_integers(Random& random) {
  std::vector<Part> parts{{kFirstLimit + skewed(random, kLimits), 0, sizeof(std::int64_t)}};
  const Field& field = Orders(random, kOrderLayout.required).any_integer_field();
  parts.push_back({any_order(random), field.offset, field.size});
  const Key book = any_book(random);
  for (Key key = book; key < book + kBookAccounts; ++key) parts.push_back({key, 0, sizeof(std::int64_t)});
  return parts;
}

}  // namespace tidecast::torture
