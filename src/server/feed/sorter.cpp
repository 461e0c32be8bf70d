#include "feed/sorter.hpp"

#include <ranges>

#include "base/prefetch.hpp"
#include "feed/packer.hpp"
#include "writes/change_decoder.hpp"

namespace tidecast::feed {
namespace {

// About 100 µs of work, for which other clients wait.
constexpr std::size_t kTurnBytes = 128 * 1024;
constexpr int kOffsetBits = 24;
constexpr std::size_t kHitsAhead = 8, kBytesAhead = 1024;  // For prefetching.

// Its key and bytes follow.
struct [[gnu::packed]] Kept {
  std::int64_t unix_us = 0;
  PackedChange::Kind kind{};
  std::uint16_t key_size = 0;
  std::uint32_t offset = 0, size = 0;
};

}  // namespace

Sorter::Subscription::Subscription(Sorter& sorter, const Filter& filter, const std::function<void()>& wake)
    : sorter_(sorter), filter_(filter), wake_(wake) {
  for (const std::string_view prefix : filter_.watched()) {
    Topic& topic = *topics_.emplace_back(&sorter.topics_[prefix]);
    if (topic.subscriptions.empty()) {
      ++sorter.topic_count_;
      if (sorter.end_) topic.since = sorter.end_->sequence;
    }
    topic.subscriptions.push_back(this);
  }
}

Sorter::Subscription::~Subscription() {
  auto topic = topics_.begin();
  for (const std::string_view prefix : filter_.watched()) {
    std::vector<Subscription*>& all = (*topic++)->subscriptions;
    *std::ranges::find(all, this) = all.back();
    all.pop_back();
    if (!all.empty()) continue;
    sorter_.topics_.erase(prefix);
    --sorter_.topic_count_;
  }
  if (sorter_.topics_.empty()) sorter_.stop();
}

void Sorter::Subscription::sleep() {
  is_asleep_ = true;
  for (Topic* topic : topics_) topic->has_sleeper = true;
}

void Sorter::Topic::wake() {
  if (!std::exchange(has_sleeper, false)) return;
  for (Subscription* each : subscriptions) {
    if (std::exchange(each->is_asleep_, false)) each->wake_();
  }
}

class Sorter::Handler {
 public:
  Handler(Sorter& sorter, const log::RecordHeader& header, const std::set<Sequence>& left_out)
      : sorter_(sorter), left_out_(left_out), unix_us_(header.unix_ns / 1000), next_(header.first()) {}

  Sequence next() const { return next_; }

  void on_change(const writes::Change& change) {
    if (!change.names_client() && !left_out_.contains(next_)) sorter_.add(next_, unix_us_, change);
  }
  void on_user(std::string_view /*user*/) {}
  void on_once(const writes::Once& /*once*/) {}
  void on_write_end(std::size_t /*end*/) { next_ = next_.next(); }

 private:
  Sorter& sorter_;
  const std::set<Sequence>& left_out_;
  const std::int64_t unix_us_;
  Sequence next_;
};

void Sorter::offer_start(const Spot& spot) {
  if (end_) return;
  end_ = spot;
  topics_.for_each([&](Topic& topic) { topic.since = spot.sequence; });
}

void Sorter::catch_up() try {
  if (!lags()) return;
  const std::optional<Page> page = source_.read(end_->position, tail_.ends().sound, kTurnBytes);
  page ? extend(*page) : stop();
} catch (const Error&) {
  stop();
}

void Sorter::extend(const Page& page) try {
  if (!end_ || page.start().position != end_->position || page.start().sequence != end_->sequence)
    return stop();
  sort(page);
  for (const Page::Entry& entry : page.entries()) end_->pass(entry.record.header);
  const std::size_t most =
      std::min(limits_.least_bytes + topic_count_ * limits_.bytes_per_topic, limits_.most_bytes);
  while (memory_ > most) drop_oldest(1);
} catch (const Error&) {
  stop();
}

void Sorter::sort(const Page& page) {
  const std::set<Sequence> left_out = source_.left_out_of(page, page.start().sequence);
  for (const Page::Entry& entry : page.entries()) {
    const auto& [header, body] = entry.record;
    if (header.kind != log::RecordKind::writes) continue;
    Handler handler(*this, header, left_out);
    writes::ChangeDecoder decoder(body);
    while (handler.next() <= header.last() && decoder.take_item(handler)) continue;
    if (handler.next() <= header.last() || !decoder.is_done()) fail_as_malformed(header);
  }
}

void Sorter::add(Sequence write, std::int64_t unix_us, const writes::Change& change) {
  std::optional<std::uint64_t> address;
  topics_.match(change.key, [&](Topic& topic) {
    if (!address) address = keep(unix_us, change);
    topic.hits.push_back({write, *address});
    segments_.back().memory += sizeof(Hit);
    memory_ += sizeof(Hit);
    topic.wake();
  });
}

std::uint64_t Sorter::keep(std::int64_t unix_us, const writes::Change& change) {
  if (segments_.empty() || segments_.back().memory >= limits_.segment_bytes)
    segments_.emplace_back(std::exchange(spare_, {})).changes.reset(limits_.segment_bytes);
  Segment& segment = segments_.back();
  const std::uint64_t address =
      (first_segment_ + segments_.size() - 1) << kOffsetBits | segment.changes.bytes().size();
  const auto [kind, key_size, offset, size] = packed_from(change);
  const std::size_t bytes = sizeof(Kept) + key_size + size;
  std::byte* const to = segment.changes.extend(bytes);
  store_at(to, Kept{unix_us, kind, key_size, offset, size});
  copy_short(change.bytes, copy_short(to_bytes(change.key), to + sizeof(Kept)));
  segment.memory += bytes;
  memory_ += bytes;
  has_grown_ = true;
  prefetch_lines<Intent::write>(to + kBytesAhead, 1);
  return address;
}

bool Sorter::has_all_after(const Subscription& subscription, Sequence write) const {
  return end_ &&
         std::ranges::all_of(subscription.topics_, [&](const Topic* topic) { return topic->since <= write; });
}

// A consumer that is further on than the end helps the sorter to reach it, and scans for itself meanwhile.
Tail::Reach Sorter::take(Subscription& subscription, Place& place, Output& output) {
  using enum Tail::Reach;
  subscription.is_asleep_ = false;
  const auto has_all_after_place = [&] { return has_all_after(subscription, place.after); };
  if (!place.is_sure || !has_all_after_place()) return lacking;
  if (place.after > end_->sequence) {
    catch_up();
    if (!has_all_after_place() || place.after > end_->sequence) return lacking;
    give(subscription, place, output);
  } else {
    give(subscription, place, output);
    if (output.is_full()) return more;
    catch_up();
    if (!has_all_after_place()) return more;
    give(subscription, place, output);
  }
  return output.is_full() || lags() ? more : end;
}

// Merges the topics' hits. A change that is under several of the prefixes has one address in all of them.
void Sorter::give(const Subscription& subscription, Place& place, Output& output) const {
  using Hits = std::ranges::subrange<std::deque<Hit>::const_iterator>;
  const auto change_at = [&](std::uint64_t address) {
    return segments_[(address >> kOffsetBits) - first_segment_].changes.bytes().subspan(address %
                                                                                        (1 << kOffsetBits));
  };
  std::array<Hits, Filter::kMostWatched> room;
  auto last = room.begin();
  for (const Topic* topic : subscription.topics_) {
    const std::deque<Hit>& hits = topic->hits;
    if (hits.empty() || hits.back().write <= place.after) continue;
    // Most consumers are near the end, whose hits are still in the cache.
    std::ptrdiff_t back = kHitsAhead;
    while (back < std::ssize(hits) && hits.end()[-back].write > place.after) back *= 4;
    const auto from = hits.end() - std::min(back, std::ssize(hits));
    *last = {std::ranges::upper_bound(from, hits.end(), place.after, {}, &Hit::write), hits.end()};
    for (const Hit& hit : *last++ | std::views::take(kHitsAhead))
      prefetch_lines(change_at(hit.address).data(), kCacheLine);
  }
  Packer packer(output);
  for (std::optional<std::uint64_t> given; last != room.begin();) {
    Hits& hits = *std::ranges::min_element(room.begin(), last, {},
                                           [](const Hits& each) { return each.front().address; });
    const Hit hit = hits.front();
    if (hits.size() > kHitsAhead) prefetch_lines(change_at(hits[kHitsAhead].address).data(), kCacheLine);
    if (hits.advance(1).empty()) hits = *--last;
    if (std::exchange(given, hit.address) == hit.address) continue;

    Bytes rest = change_at(hit.address);
    const Kept kept = tidecast::take<Kept>(rest).value();
    PackedChange packed{kept.kind, kept.key_size, kept.offset, kept.size};
    const Bytes key = rest.first(packed.key_size);
    if (!subscription.filter_.admits(to_text(key), packed)) continue;
    if (!packer.add(hit.write, kept.unix_us, packed, key, rest.subspan(key.size(), packed.size))) return;
    place = {.after = hit.write, .is_sure = true, .unix_us = kept.unix_us};
  }
  place.move_to(end_->sequence, end_->unix_us);
  place.spot = end_;
}

// A write may have changes in the next segment too. No consumer gets those, since `since` is then that write.
void Sorter::drop_oldest(std::size_t segments) {
  for (; segments > 0; --segments, ++first_segment_) {
    memory_ -= segments_.front().memory;
    spare_ = std::move(segments_.front().changes);
    segments_.pop_front();
  }
  topics_.for_each([&](Topic& topic) {
    for (; !topic.hits.empty() && topic.hits.front().address >> kOffsetBits < first_segment_;
         topic.hits.pop_front())
      topic.since = topic.hits.front().write;
  });
}

void Sorter::stop() {
  drop_oldest(segments_.size());
  spare_ = {};
  end_.reset();
  topics_.for_each([](Topic& topic) { topic.wake(); });
}

void Sorter::tidy() {
  if (std::exchange(has_grown_, false) || segments_.empty()) return;
  drop_oldest(segments_.size());
  spare_ = {};
}

}  // namespace tidecast::feed
