#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tidecast {

// A map from prefixes to values, which finds all the prefixes of a key in one walk along that key, however
// many it holds. A value stays where it is until it is erased.
//
// Invariant: each node but the root has a value, or at least two children.
template <class Value>
class PrefixTree {
 public:
  bool empty() const { return !root_.value && root_.children.empty(); }

  // Makes the value if there is none.
  Value& operator[](std::string_view prefix) {
    Node* node = &root_;
    while (!prefix.empty()) {
      const std::size_t at = node->place_of(prefix.front());
      if (at == node->children.size()) node->adopt(std::make_unique<Node>(std::string(prefix)));
      std::unique_ptr<Node>& child = node->children[at];
      const std::size_t shared = std::ranges::mismatch(prefix, child->label).in1 - prefix.begin();
      if (shared < child->label.size()) {
        auto fork = std::make_unique<Node>(child->label.substr(0, shared));
        child->label.erase(0, shared);
        fork->adopt(std::move(child));
        child = std::move(fork);
      }
      prefix.remove_prefix(shared);
      node = child.get();
    }
    return node->value ? *node->value : node->value.emplace();
  }

  // It must be there.
  void erase(std::string_view prefix) { erase_under(root_, prefix); }

  // Visits the values of the prefixes that `key` starts with, the shortest first.
  template <class Visit>
  void match(std::string_view key, const Visit& visit) {
    for (Node* node = &root_;;) {
      if (node->value) visit(*node->value);
      if (key.empty()) return;
      const std::size_t at = node->place_of(key.front());
      if (at == node->children.size()) return;
      node = node->children[at].get();
      if (node->label.size() > 1 && !key.starts_with(node->label)) return;
      key.remove_prefix(node->label.size());
    }
  }

  template <class Visit>
  void for_each(const Visit& visit) {
    visit_under(root_, visit);
  }

 private:
  struct Node {
    // The number of children, if none has that initial.
    std::size_t place_of(char initial) const {
      for (std::size_t at = 0; at < children.size(); at += sizeof(__m128i)) {
        const __m128i some = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&initials[at]));
        if (const unsigned equal = _mm_movemask_epi8(_mm_cmpeq_epi8(some, _mm_set1_epi8(initial))))
          return std::min(at + std::countr_zero(equal), children.size());
      }
      return children.size();
    }
    void adopt(std::unique_ptr<Node> child) {
      initials.resize(children.size() + sizeof(__m128i));
      initials[children.size()] = child->label.front();
      children.push_back(std::move(child));
    }

    std::string label;       // What its prefix adds to its parent's.
    std::string initials{};  // Of its children's labels, and then padding.
    std::vector<std::unique_ptr<Node>> children{};
    std::optional<Value> value{};
  };

  // Both go no deeper than the longest prefix has bytes.
  static void erase_under(Node& node, std::string_view rest) {  // NOLINT(misc-no-recursion)
    if (rest.empty()) return node.value.reset();
    const std::size_t at = node.place_of(rest.front());
    std::unique_ptr<Node>& child = node.children.at(at);
    erase_under(*child, rest.substr(child->label.size()));
    if (child->value || child->children.size() > 1) return;
    if (child->children.empty()) {
      node.initials.erase(at, 1);
      node.children.erase(node.children.begin() + static_cast<std::ptrdiff_t>(at));
    } else {
      std::unique_ptr<Node> heir = std::move(child->children.front());
      heir->label.insert(0, child->label);
      child = std::move(heir);
    }
  }

  template <class Visit>
  static void visit_under(Node& node, const Visit& visit) {  // NOLINT(misc-no-recursion)
    if (node.value) visit(*node.value);
    for (const auto& child : node.children) visit_under(*child, visit);
  }

  Node root_;
};

}  // namespace tidecast
