// usage: fuzzer CORPUS [OPTION...], where the folder's name is that of a target. Its seeds are put there.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "base/error.hpp"
#include "fuzz/target.hpp"

namespace {
const tidecast::fuzz::Target* chosen = nullptr;
}

// NOLINTBEGIN(readability-identifier-naming, readability-non-const-parameter): libFuzzer's interface.
extern "C" int LLVMFuzzerInitialize(int* count, char*** words) {
  const std::filesystem::path corpus = *count > 1 ? (*words)[1] : "";
  for (const auto* target : tidecast::fuzz::kTargets) {
    if (target->name == corpus.filename()) chosen = target;
  }
  if (chosen == nullptr) tidecast::fail("'{}' is not named after a target", corpus.string());
  int number = 0;
  for (const auto& seed : chosen->seeds())
    std::ofstream(corpus / fmt::format("seed-{}", number++)) << tidecast::to_text(seed);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  chosen->run({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming, readability-non-const-parameter)
