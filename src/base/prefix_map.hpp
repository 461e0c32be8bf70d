#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast {

// A map from prefixes to values, which finds all the prefixes of a key with one probe for each size of prefix
// that it holds, however many they are. A value stays where it is until it is erased.
template <class Value>
class PrefixMap {
 public:
  bool empty() const { return count_ == 0; }

  // Makes the value if there is none.
  Value& operator[](std::string_view prefix) {
    const std::uint64_t hash = Hasher(seed_, prefix).up_to(prefix.size());
    if (const Link& known = link_to(hash, prefix)) return known->value;
    if (++count_ * kBucketsPerNode > buckets_.size()) grow();
    auto size = std::ranges::lower_bound(sizes_, prefix.size(), {}, &Size::bytes);
    if (size == sizes_.end() || size->bytes != prefix.size()) size = sizes_.insert(size, {prefix.size()});
    ++size->count;
    return (link_to(hash, prefix) = std::make_unique<Node>(hash, std::string(prefix)))->value;
  }

  void erase(std::string_view prefix) {
    Link& link = link_to(Hasher(seed_, prefix).up_to(prefix.size()), prefix);
    require(link != nullptr, "a prefix that is erased is there");
    const auto size = std::ranges::find(sizes_, prefix.size(), &Size::bytes);
    if (--size->count == 0) sizes_.erase(size);
    --count_;
    link = std::move(link->next);
  }

  // Visits the values of the prefixes that `key` starts with, the shortest first.
  template <class Visit>
  void match(std::string_view key, const Visit& visit) {
    Hasher hasher(seed_, key);
    for (const Size& size : sizes_) {
      if (size.bytes > key.size()) return;
      if (const Link& found = link_to(hasher.up_to(size.bytes), key.substr(0, size.bytes)))
        visit(found->value);
    }
  }

  template <class Visit>
  void for_each(const Visit& visit) {
    for (const Link& bucket : buckets_) {
      for (Node* node = bucket.get(); node; node = node->next.get()) visit(node->value);
    }
  }

 private:
  // So that nearly every probe in vain finds its bucket empty.
  static constexpr std::size_t kBucketsPerNode = 8;

  struct Node;
  using Link = std::unique_ptr<Node>;
  struct Node {
    std::uint64_t hash = 0;
    std::string prefix;
    Link next{};
    Value value{};
  };

  struct Size {
    std::size_t bytes = 0, count = 0;
  };

  // Hashes ever longer starts of a text, and reads each whole word of it once.
  class Hasher {
   public:
    Hasher(std::uint64_t seed, std::string_view text) : state_(seed), text_(to_bytes(text)) {}

    std::uint64_t up_to(std::size_t size) {
      for (; done_ + kWord <= size; done_ += kWord) state_ = mix(state_ ^ load<std::uint64_t>(&text_[done_]));
      std::uint64_t rest = 0;
      if (text_.size() < kWord) {
        for (std::size_t at = 0; at < size; ++at) rest |= std::to_integer<std::uint64_t>(text_[at]) << 8 * at;
      } else if (size > done_) {
        const std::size_t from = std::min(done_, text_.size() - kWord);
        rest = load<std::uint64_t>(&text_[from]) >> 8 * (done_ - from) & ((1ULL << 8 * (size - done_)) - 1);
      }
      return mix(state_ ^ rest ^ size << 56);
    }

   private:
    static constexpr std::size_t kWord = sizeof(std::uint64_t);

    static std::uint64_t mix(std::uint64_t word) {
      const __uint128_t product = __uint128_t{word} * 0x9e3779b97f4a7c15;
      return static_cast<std::uint64_t>(product ^ product >> 64);
    }

    std::uint64_t state_;
    Bytes text_;
    std::size_t done_ = 0;
  };

  // The prefix's own, or the empty one that it would take.
  Link& link_to(std::uint64_t hash, std::string_view prefix) {
    Link* link = &buckets_[hash >> 32 & (buckets_.size() - 1)];
    while (*link && ((*link)->hash != hash || (*link)->prefix != prefix)) link = &(*link)->next;
    return *link;
  }

  void grow() {
    for (Link& bucket : std::exchange(buckets_, std::vector<Link>(2 * buckets_.size()))) {
      while (Link node = std::move(bucket)) {
        bucket = std::move(node->next);
        Link& place = link_to(node->hash, node->prefix);
        place = std::move(node);
      }
    }
  }

  const std::uint64_t seed_ = unpredictable<std::uint64_t>();  // So that no client can choose collisions.
  std::vector<Link> buckets_ = std::vector<Link>(512);
  std::vector<Size> sizes_;  // Rising.
  std::size_t count_ = 0;
};

}  // namespace tidecast
