#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

namespace tidecast::bulk {

// Finds the rows whose key an earlier row had. It keeps only a 64-bit hash of each key, so of 30 million keys
// it wrongly reports one in about 40,000 files.
class Duplicates {
 public:
  struct Example {
    std::uint64_t line = 0;
    std::string key;
  };

  void add(std::string_view key, std::uint64_t line);

  std::uint64_t count() const { return count_; }
  const std::vector<Example>& first_few() const { return first_few_; }

 private:
  absl::flat_hash_set<std::uint64_t> seen_;
  std::uint64_t count_ = 0;
  std::vector<Example> first_few_;
};

}  // namespace tidecast::bulk
