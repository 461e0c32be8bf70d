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

A request is summed as it joins its batch, and checked once it is drafted. The sequencer checks the draft after it has decided the batch, and the requests too [if it has read them](../first-sequencer-thread.md). It treats a difference like a damaged table.

A `MULTI` is summed as it is gathered, and `EXEC` refuses one that has changed.

The libraries' requests and replies [carry a checksum](../sums-on-the-wire.md), which covers the network and a connection's buffers. A [write's](../binary-requests.md) also covers the library's window, and is compared only after the node has translated it.
A record that changes after an applier has taken it is left to the state hash.

## Test

`Sequencer.ABatchThatWasDamagedWhileItWaitedIsNotDecided`, `DiskTest.ARecordThatWasDamagedInTheRingIsNotLogged` and `DamagedRing`.

`Sequencer.NorIsOneThatWasDamagedWhileItWasFilled` and `Transaction` show the later parts.

`Sums.NoFlippedBitOfAWriteIsAppliedOrAnswered` and `Connection.TakesNoReplyWithAFlippedBit` flip each bit in turn. In `test_sums.py` a relay damages a real library's write and read. With the library of 0.8.0, those tests stored 1000 as 9000 and read 1024 as 1025.
Its test of a stock client shows the limit, and is expected to fail.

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

A request exists in memory before its first checksum is made, and a reply is used after its last check. For a library those two moments are now in the caller's process, and for a stock client they are in the node.
In the node, a thread also checks one form of a request and then makes and sums the next, so a flip during that one step is not found. Software can only move such moments. ECC memory closes them.
