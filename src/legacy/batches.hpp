// Batches before version 7 have no stamps. Their records lie in one piece behind the header, which has their
// checksum. Those of version 6 end with a parity block.
#pragma once

#include "wal/segment.hpp"

namespace tidecast::legacy {

// `blocks` are the batch's. The records lie in them, or in `scratch` if they needed the parity.
std::optional<Bytes> records_of(const wal::BatchHeader& batch, Bytes blocks, Buffer& scratch);
bool has_bad_block(const wal::BatchHeader& batch, Bytes blocks);
// Fills the first blocks of `to`, which are zeroed, with a batch of version 6 as it was written.
void encode_again(const wal::BatchHeader& batch, Bytes records, std::byte* to);

}  // namespace tidecast::legacy
