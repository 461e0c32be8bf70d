#include "wal/cut_check.hpp"

#include <array>

namespace tidecast::wal {
namespace {

// Of the bytes from `begin` to `end` that are not zero, the offset of the last.
std::optional<std::uint64_t> find_last_set(const File& file, std::uint64_t begin, std::uint64_t end) {
  alignas(kBlock) std::array<std::byte, 8 * kBlock> blocks{};
  while (end > begin) {
    const std::size_t size = std::min(blocks.size(), end - begin);
    try {
      file.read(end - size, {blocks.data(), size});
    } catch (const Error&) {
      if (file.size() < end) report_missing(file.path());
      throw;
    }
    end -= size;
    for (std::size_t i = size; i-- > 0;) {
      if (blocks[i] != std::byte{}) return end + i;
    }
  }
  return std::nullopt;
}

}  // namespace

CutCheck::CutCheck(const File& file, std::uint64_t size, std::uint64_t written) : file_(file) {
  witness_ = find_last_set(file, 0, written);
  file.expect_whole(size);  // Last, so that the witness is from before any cut.
}

void CutCheck::confirm() const {
  if (!witness_) return;
  const std::uint64_t block = *witness_ - *witness_ % kBlock;
  if (find_last_set(file_, block, block + kBlock) != witness_) report_missing(file_.path());
}

}  // namespace tidecast::wal
