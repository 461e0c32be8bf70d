# K1340: a put outside any write spoiled the checkpoint of a primary with several sequencers

Status: fixed.

## Found by

The simulator, in one of 20,100 fresh seeds. A model traced it.

## How it showed

The simulator put an entry into a primary's table behind the protocol's back, as a bug might. That voter then finished a checkpoint that it could not load, and refused to start. No real node has shown this.

## Cause

A primary publishes the hash of its last batch, so a change between two batches is in no hash until the next. The checkpoint met the entry, and ended at a hash that had rightly agreed.
The table already noted a put between two runs of writes, and failed every scan after it. But it skipped that test while it was shared out, because other threads then make their changes between the runs.

## Fix

While the table is shared out, a put is stray if its write is already published.

## Test

`Shares.NoScanEndsAfterAPutThatBelongsToNoWrite`.

## Cost

A sequencer's thread reads the published number once for each put.

## Tries and wrong guesses

The first guess was a stalled applier, since the seed had `--stalls`. Those stalls were on other nodes.
To rule out false alarms, each one was printed in all the tests of the write path and in 180 seeds. Only seeds with this fault had any.
