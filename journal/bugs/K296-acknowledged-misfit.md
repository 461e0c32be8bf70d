# K296: an acknowledged write is left out as a misfit

Status: fixed.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

An old value was put into the primary's table, forged to have the present one's check. A write that patched it was acknowledged, and every node then left it out, as [K191](K191-a-patch-that-no-table-can-apply.md) describes.

## Cause

The primary decides a write from its own table, and standbys confirmed the log, whether or not they had applied it. There were two more ways to the same answer.
A deposed primary gave a write's outcome as soon as the next epoch had opened with that write in its log. And the write's `ONCE` receipt was kept as it was, so a copy was told that the write was done.

## Fix

A primary, sitting or deposed, answers only what [a second voter's table has applied](../a-second-table.md). The receipt of a write that is left out says `GUARD 0 dropped`.

**The check now has 64 bits.** With 32, one random change in four billion could be read, decide a guard, or go into a stored value. Line sums have 64 too, since a range is verified by them.
So has the shadow's sum of a run of slots, by which the writer calls a key missing. Any change of one slot now changes that sum.

The check is built so that, folded in half, it is the old one. That half stays in the entry's head and in the state hash, so no snapshot, backup or archive changes.
The hash and the shadow's word for a cell still use 32 bits. Damage must pass the entry's own check before either matters.

## Test

`test_a_write_that_is_left_out_was_not_acknowledged` checks the answer and a copy's. The simulator's `SecondTable` scenarios stage a sitting and a deposed primary, and each fails without its part of the fix. Its oracle checks at every answer that two voters have applied the write.
`Applier.TheReceiptOfAMisfitSaysThatItWasDropped` covers the receipts around a misfit's.

`test_damage_that_passes_half_of_the_check_decides_no_guard` makes the forgery that passed the old check, and was expected to fail. `LineSums.DamageThatKeepsTheShortCheckIsFound` finds two random words that agree in those 32 bits, and puts one in place of the other.
The tests of misfits now forge all 64 bits.

The cluster tests' forgery had left the entry's line sum as it was, so the scrub found it within about 50 ms, and they raced it. They now forge that too.

## Cost

An answer takes at least two round trips, which shows only where a sync takes less than one.

With the wider check, a table takes 23% more than `memory` in place of 14%, and the shadow 2.9% in place of 2.6%. A patch stores one more word. An entry has one line sum fewer, so a range in its last lines may take the slower check.
A `trading` check by ranges runs 3,022 instructions in place of 2,865, and 2,431 in place of 2,274 in a batch. It was not timed on a cluster.

## Tries and wrong guesses

This fix was first turned down, on the guess that writers would wait for standbys that are reloading. They already did: such a standby confirms no new write.

The old term of an entry's head was a CRC of its write's number, seeded with its sizes. So flipping the same bit in both passed with certainty. The new half covers the number alone, which ends that.

Room for four line sums beside the new half would have taken 31% more than `memory`, so a small entry has three.
