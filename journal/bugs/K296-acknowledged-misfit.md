# K296: an acknowledged write is left out as a misfit

Status: open.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

An old value was put into the primary's table, forged to have the present one's check. A write that patched it was acknowledged, and every node then left it out, as [K191](K191-a-patch-that-no-table-can-apply.md) describes.

## Cause

The primary decides a write from its own table, and standbys confirmed the log, whether or not they had applied it. There were two more ways to the same answer.
A deposed primary gave a write's outcome as soon as the next epoch had opened with that write in its log. And the write's `ONCE` receipt was kept as it was, so a copy was told that the write was done.

## Fix

A primary, sitting or deposed, answers only what [a second voter's table has applied](../a-second-table.md). The receipt of a write that is left out says `GUARD 0 dropped`.

**The damage itself is still open.** Some damage passes a check of any size: here about one random change in four billion, and no single flip that is known.
It can be read, decide a guard, or go into a sum or into the differences that a `PUT` is logged as. None of those leaves a misfit. A write that follows a misfit, and fits without it, is also kept, though it was decided with it.

## Test

`test_a_write_that_is_left_out_was_not_acknowledged` checks the answer and a copy's. The simulator's `SecondTable` scenarios stage a sitting and a deposed primary, and each fails without its part of the fix. Its oracle checks at every answer that two voters have applied the write.
`Applier.TheReceiptOfAMisfitSaysThatItWasDropped` covers the receipts around a misfit's.

`test_damage_that_passes_the_check_decides_no_guard` is expected to fail.

The cluster tests' forgery had left the entry's line sum as it was, so the scrub found it within about 50 ms, and they raced it. They now forge that too.

## Cost

An answer takes at least two round trips, which shows only where a sync takes less than one.

## Tries and wrong guesses

This fix was first turned down, on the guess that writers would wait for standbys that are reloading. They already did: such a standby confirms no new write.
