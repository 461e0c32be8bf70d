# K229: a damaged follower gave a wrong `STATEHASH`, and the fault tests excused it

Status: fixed.

## Found by

A comparison of the fault tests with those of an earlier commit.

## How it showed

Once the torture could flip any bit, its monitor ignored a struck node's `STATEHASH` and all its mismatches until it served again. The simulator excused any refused snapshot from a struck donor, and any into a struck empty table.

## Cause

Three faults of the product lay under those excuses. A follower that patched damaged bytes showed its wrong hash at once, though equal numbers must give equal hashes. It counted one damaged table twice, when its hash differed and when the scrub found the entry. And clearing a table that had no keys left its index as it was, damage included.

## Fix

A follower's `STATEHASH` is the last that has agreed with a primary's, or that of the state which it loaded. A new primary gives its own once a standby has agreed with it. A table counts as one mismatch until it is given up. `clear()` always empties the index.

The monitor again checks every `STATEHASH`, and allows exactly one mismatch for each struck table. The simulator excuses a refused snapshot only if its struck donor's hash differs from the oracle's, and then the refusal is right.

## Test

`test_a_patch_of_damaged_bytes_gives_no_other_statehash_and_one_mismatch` and `Damage.ClearingAnEmptyTableEmptiesItsIndex` failed before the fix. `Directed.AFollowerWithAWrongHashNeverCallsItProvenAndCountsItsTableOnce` covers it under load.

## Cost

A follower's `STATEHASH` can be a heartbeat older than its table, and older still while it catches up. A node that asks for its first snapshot writes its index once more.

## Tries and wrong guesses

Verifying each entry before a follower patches it would remove the wrong hash altogether. It was not built, since the same check halved the sequencer's speed ([K1](K1-damage-decides-a-write.md)), and a replica would gain no right answer by it.
