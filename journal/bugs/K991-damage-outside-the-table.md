# K991: a flipped bit outside the table is never checked

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

By reading, a flip in a parsed request is acknowledged and stored everywhere, and one in a log's ring reaches the disk under a fresh checksum.

## Cause

Neither a parsed request nor a record in memory has a checksum.

## Fix

Left to try: one checksum from the parser to the sequencer, and one in each record, which is verified before the record is logged or applied.

## Test

`Sequencer.ARequestThatWasDamagedInMemoryIsNotApplied` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
