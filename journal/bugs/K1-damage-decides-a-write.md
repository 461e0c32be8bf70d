# K1: damage on the primary became a wrong write on every node

Status: fixed.

## Found by

The project's documents, and the outside checks of 0.5.1, on known bugs and on leads about storage.

## How it showed

One flipped bit in the primary's table approved 5,000 under a limit of 1,000, turned a sum of 5,000 into 16,782,216, or dropped part of a `PUT`. The write was committed, so it stayed on all nodes.

## Cause

Guards, sums, diffs and `ONCE` records read the table without its checks. The state hash sums the stored checks, so it could not see a bad read.

## Fix

The sequencer looks at the table only through `Verifier` and `Table::find_verified`, with and without drafts. They verify the whole entry for every clause, since a patch or a removal also depends on its sizes and its key.
For a missing key they look for a slot that damage has changed, and each batch ends with a comparison of the hasher. On damage the batch is dropped, and the primary steps down.

A slot that had become all zeros still hid its key. That was [K125](K125-zeros-in-the-index.md).

## Test

`Damage` in `src/state/writes/damage_test.cpp` flips each bit of an entry and of a slot, and bits of the hasher and of a record.

## Cost

Every write reads the whole of each entry that it names: seven cache lines for a 400-byte value, where it read two or three. A counter in a 256 KiB value costs a pass over that value for each batch.
The sequencer takes twice as long for a `trading` write, and the most writes a second fell from 1.86 to 1.18 million ([every run](../figures-0.6.0.md)).

## Tries and wrong guesses

None.
