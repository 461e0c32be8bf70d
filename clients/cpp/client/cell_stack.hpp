#pragma once

#include <algorithm>
#include <vector>

#include "base/mapping.hpp"

namespace tidecast::client {

// Cells of one size, which come and go only at the top. So it has no holes, and it gives its memory back to
// the system as it shrinks. The heap does neither.
class CellStack {
 public:
  explicit CellStack(std::size_t cell_bytes) : cell_bytes_(cell_bytes) {}

  std::byte* top() const { return chunks_.back().memory.data() + chunks_.back().used - cell_bytes_; }

  std::byte* push() {
    if (chunks_.empty() || chunks_.back().used + cell_bytes_ > chunks_.back().memory.size())
      chunks_.push_back({spare_.data() ? std::move(spare_) : map_chunk()});
    chunks_.back().used += cell_bytes_;
    ++cells_;
    return top();
  }

  bool next_pop_unmaps() const { return spare_.data() && chunks_.back().used == cell_bytes_; }
  void pop() {
    --cells_;
    chunks_.back().used -= cell_bytes_;
    if (chunks_.back().used > 0) return;
    spare_ = std::move(chunks_.back().memory);
    chunks_.pop_back();
  }

 private:
  // Chunks grow with the stack, since a process may have only so many mappings.
  static constexpr std::size_t kLeastChunkBytes = 64 * 1024, kCellsPerNewCell = 64;
  // They spare a read a walk of the page tables, and from here on they waste an eighth at most.
  static constexpr std::size_t kLeastBytesForHugePages = 16 * kHugePageBytes;

  struct Chunk {
    Mapping memory;
    std::size_t used = 0;
  };

  Mapping map_chunk() const {
    std::size_t bytes = cell_bytes_ + std::max(kLeastChunkBytes, cells_ / kCellsPerNewCell * cell_bytes_);
    const bool is_huge = cells_ * cell_bytes_ >= kLeastBytesForHugePages;
    if (is_huge) bytes = (bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
    Mapping chunk(bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    if (is_huge) ::madvise(chunk.data(), bytes, MADV_HUGEPAGE);
    return chunk;
  }

  std::size_t cell_bytes_;
  std::size_t cells_ = 0;
  std::vector<Chunk> chunks_;
  Mapping spare_;  // So that a cell which comes and goes costs no system call.
};

}  // namespace tidecast::client
