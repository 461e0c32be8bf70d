# K277: a recovered survivor gave a hash for a discarded number

Status: fixed.

## Found by

The outside stress test of 0.6.0.

## How it showed

A primary that was cut off logged write 2, and the others committed another write 2. After `recover`, and until all five voters ran, the survivor answered `STATEHASH` with number 2 and another hash than the cluster had given.

## Cause

A start takes the state that it has replayed for proven. The record that discards its number, as [K207](K207-doubtful-number-comes-back.md) describes, is applied only once an epoch opens.

## Fix

`Log::proven` gives no state from before a restore that is in the log. A voter that is not yet a member gives none either, since it may have the survivor's snapshot and not yet its last record. `STATEHASH` then gets `STALE`.

## Test

`test_a_recovered_survivor_gives_no_hash_until_its_cluster_opens`, and `Founding.NoVoterGivesAHashForANumberOfTheLostCluster`, which asks all five throughout a founding. Both were seen to fail without the fix.

## Cost

A restored voter gives no hash before its cluster opens, even if its number is sure. `inspect` still shows its checkpoint's.

## Tries and wrong guesses

Asking the table whether the number is discarded was the first idea, on paper. The table does not know that until the epoch opens, and on a primary it then belongs to the sequencer's thread.
