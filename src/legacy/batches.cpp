#include "legacy/batches.hpp"

#include <algorithm>

#include "wal/parity.hpp"

namespace tidecast::legacy {
namespace {

using wal::BatchForm, wal::BatchHeader, wal::kBlock, wal::Parity;

std::optional<Bytes> checked_records(const BatchHeader& batch, Bytes blocks) {
  const Bytes records = blocks.subspan(sizeof batch, batch.size);
  return wal::checksum(records) == batch.legacy_checksum ? std::optional(records) : std::nullopt;
}

bool are_intact(Bytes records) try {
  log::expect_intact(records);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

// The parity shows what is wrong, and only the checksums show in which block.
std::optional<Bytes> records_of(const BatchHeader& batch, Bytes blocks, Buffer& scratch) {
  if (const auto records = checked_records(batch, blocks); records || batch.form == BatchForm::plain)
    return records;
  const Parity error(batch.salt, blocks);
  scratch.assign(blocks.begin(), blocks.end() - kBlock);
  for (std::size_t at = 0; at < scratch.size(); at += kBlock) {
    error.apply_to(&scratch[at]);
    if (const auto records = checked_records(batch, scratch); records && are_intact(*records)) return records;
    error.apply_to(&scratch[at]);
  }
  return std::nullopt;
}

bool has_bad_block(const BatchHeader& batch, Bytes blocks) {
  return batch.form == BatchForm::with_parity && !Parity(batch.salt, blocks).is_zero();
}

void encode_again(const BatchHeader& batch, Bytes records, std::byte* to) {
  require(batch.form == BatchForm::with_parity, "only a batch with parity is mended");
  std::byte* const parity = to + batch.file_bytes() - kBlock;
  store_at(to, batch);
  std::ranges::copy(records, to + sizeof batch);
  std::ranges::copy(Parity(batch.salt, {to, parity}).bytes(), parity);
}

}  // namespace tidecast::legacy
