# A parity block for each batch of the log

## The problem

After a power cut, a last batch with a bad block may be torn, or may have been confirmed and damaged since. [K171](bugs/K171-last-batch-passes-as-torn.md) shows that no reader can tell which. The voter dropped it, and so could lose a write that it had confirmed to one flipped bit.

[Stamps](sector-stamps.md) later told the two apart, and replaced the search for the bad block that is described here.

## The choice

Nobody needs to tell, if the batch can be read either way. Keeping a batch that was never confirmed is harmless, since a power cut a moment later would have kept it too.
So each batch ends with the XOR of its blocks, in the same write and the same sync. `SegmentReader` uses it, and so every reader follows one rule.

| Option | Result |
|---|---|
| Sync `last-batch` before each confirmation | It was built, took the median acknowledgement from 9 to 25 ms to 29 to 51 ms, and only finds the damage. |
| Parity only where a batch would count as torn | Not built. A start would then refuse with `last-batch` what it reads without. |
| Two copies of each batch | Not built. It halves the log's bandwidth, and still loses a batch to two bad blocks. |
| One parity block | Chosen. It costs 4 KiB for each batch: 100% for the smallest, and 0.2% for the largest. |

## What it took

- The parity shows what is wrong, and not where. Each block is tried against the batch's checksum. A torn batch of 2 MiB gets 510 tries, so about one in eight million of those would pass wrongly on that checksum alone. So its records must pass their own checksums too.
- A bad header hides the batch's length. Each later block is tried as the parity, so a start reads up to 2 MiB more at the log's end and in each spare.
- A batch that was torn in one block has no parity left, and its voter is about to confirm it. So a start writes that block again. Otherwise the proofreader would also make folders again after an ordinary power cut.
- Plain XOR puts the salt into the parity block, and the checksum is linear, so a user's value could have turned that block into a valid header. The salt is disguised there.
