# K254: after a clean restart, a follower gave a `STATEHASH` that no primary had agreed with

Status: fixed.

## Found by

The outside check of 0.6.0, on the fix of [K229](K229-statehash-of-a-damaged-follower.md).

## How it showed

A bit flipped in a replica's value, which it then patched while it caught up. It was stopped before any comparison, and kept its table. Started again, it gave another `STATEHASH` than the primary had at that number.

## Cause

A start took the table's hash as proven, which is true of a loaded table and not of a kept one. A primary that stepped down did the same, even if no standby had ever agreed with it.

## Fix

The note of a kept table holds the last proven hash, and the next start goes on from that. A primary's hash counts as proven at its end only if it did during its reign.

## Test

`Directed.ACleanRestartDoesNotMakeAWrongHashAProvenOne` fails without the fix. So does `NorDoesAReignInWhichNoStandbyAgreed`, for the primary's part.

## Cost

Until it hears a primary, a restarted node's `STATEHASH` can be older than its table, as it was before the stop.

## Tries and wrong guesses

Keeping no table with an unproven hash was weighed. Under load, most clean stops would then cost a reload.

The test first failed on three seeds of five, through a fault of the simulator: its oracle took a version's hash from the table with the stray write. It no longer does.
