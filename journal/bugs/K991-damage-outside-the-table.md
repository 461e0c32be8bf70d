# K991: a flipped bit outside the table is never checked

Status: limit.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

By reading, a flip in a parsed request is acknowledged and stored everywhere, and one in a log's ring reaches the disk under a fresh checksum.

## Cause

Neither a parsed request nor a record in memory has a checksum.

## Fix

A primary seals each record with 24 bits of a CRC32C, in three bytes of the kind that were always zero. So positions do not change, and an older record, which has zero there, is taken unchecked.
A follower checks a record as it arrives, and asks again for a bad one. It checks it again as it hands it to the appliers. The log's thread checks its own copy, after the batch's checksum is made. Feeds, the other site, the archiver and a snapshot's loader check too.
A node that finds its own log damaged exits, since its disk and its peers have the right bytes. A primary also looks when its commits are stuck.

A request is summed as it joins its batch, and the draft continues that checksum. The sequencer checks both after it has decided the batch, and treats a difference like a damaged table.

A `MULTI` is summed as it is gathered, and `EXEC` refuses one that has changed.

It stays open for a connection's buffers, replies, and the moments between a check and the next checksum.
A record that changes after an applier has taken it is left to the state hash.

## Test

`Sequencer.ABatchThatWasDamagedWhileItWaitedIsNotDecided`, `DiskTest.ARecordThatWasDamagedInTheRingIsNotLogged` and `DamagedRing`.

`Sequencer.NorIsOneThatWasDamagedWhileItWasFilled` and `Transaction` show the later parts.

`Sequencer.ARequestThatWasDamagedBeforeItsFirstChecksumIsNotApplied` shows what is still open, and is expected to fail.

## Cost

Each byte of the log is summed twice on a primary, and three times on a standby. Each request and its draft are summed once by a client thread and once by the sequencer. A program that parses `CHANGES RAW` must read the kind as one byte.

| Instructions for a `trading` write | Alone | In a batch of 24 |
|---|---|---|
| Parsing and drafting, by the old budget less its 5% | 5,137 | 3,454 |
| Now | 5,727 | 3,682 |
| Deciding, likewise | 6,051 | 3,005 |
| Now | 6,622 | 3,188 |

Summing each request by itself came later, and stayed within the budgets: parsing and drafting then took 6,002 and 3,991. None of it was timed on a cluster.

## Tries and wrong guesses

A checksum after each record would have had 32 bits. But openings are told apart by their sizes, and older records would have needed a flag.

## What is left

No fix is left that ends it, for any interface. A request exists in memory before its first checksum is made. A flip there can turn it into another valid request, and every byte in the system is then the same as if the caller had asked for that one. A reply is likewise used after its last check.
Software can only move those two moments. A checksum that the libraries made would move them to the caller's host, and would not help stock clients. That was not built. ECC memory closes them.
