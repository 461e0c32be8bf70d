#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/mapping.hpp"

namespace tidecast::bulk {

// Finds the rows whose key an earlier row had. It keeps only a 64-bit hash of each key, so of 30 million keys
// it wrongly reports one in about 40,000 files.
class Duplicates {
 public:
  struct Example {
    std::uint64_t line = 0;
    std::string key;
  };

  Duplicates();

  // A key is looked up a few keys later, when its slot has reached the cache, or by finish().
  void add(std::string_view key, std::uint64_t line);
  void finish();

  std::uint64_t count() const { return count_; }
  const std::vector<Example>& first_few() const { return first_few_; }

 private:
  struct Pending {
    std::uint64_t hash = 0;  // Zero marks a free place, here and in a slot.
    Example row;
  };

  std::span<std::uint64_t> slots() const;
  std::size_t home_of(std::uint64_t hash) const;
  // False if it was there.
  bool insert(std::uint64_t hash);
  void grow();
  void look_up(Pending& pending);

  Mapping memory_;
  std::size_t keys_ = 0;
  std::array<Pending, 16> pending_;
  std::size_t added_ = 0;
  std::uint64_t count_ = 0;
  std::vector<Example> first_few_;
};

}  // namespace tidecast::bulk
