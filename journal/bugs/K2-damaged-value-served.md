# K2: readers served damaged values

Status: fixed.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

After one flipped bit, a limit of 1,000 was read as 16,778,216 until the scrub came by, also after a clean restart.

## Cause

Readers checked offsets and write numbers, but not an entry's check.

## Fix

A reader verifies the entry after each copy. For a missing key it looks for a damaged slot or entry that may have hidden it, and verifies the hasher. It refuses as `damaged` if the entry fails and no write has reached it. A listing refuses a page with a key that does not fit its slot.

A slot that had become all zeros was [K125](K125-zeros-in-the-index.md).

A pass over a large value takes longer than the pauses between its patches may. But the check is a sum, so the table keeps a subtotal for each KiB of a value of over 4 KiB. While it copies a range, a reader works out from those what the copy must add up to, and adds up its own copy afterwards.
The subtotals lie outside the heap, so no entry's cost changed, and every older table's contents still fit.

## Test

`DamagedReads` in `src/state/table/damage_test.cpp`. `HotLargeValue.IsNotServedDamaged` failed before the subtotals, and `subtotals_test.cpp` has the rest of their tests.

## Cost

A check of one to four 400-byte records, in a table of 2 million on a busy machine, went from 820, 330 and 180 ns to 840, 400 and 390 ns in calls of 1, 4 and 16 checks. With ranges it went from 720, 290 and 170 ns to 790, 360 and 360 ns.
On a quiet machine, a check by range in calls of 16 went from 99 to 269 ns ([every run](../figures-0.6.0.md)).

The subtotals add 0.4% to the table's file. With them, on a busy machine, in two runs each:

| In a cached value of 256 KiB | Before | After |
|---|---|---|
| Read 8 bytes | 15 to 17 µs | 0.4 to 0.5 µs |
| Read it all | 18 to 23 µs | 18 to 26 µs |
| Patch 8 bytes | 42 to 49 ns | 54 to 56 ns |
| Put it | 16 to 19 µs | 30 to 49 µs |
| First tries at 8 bytes that are served, with a patch every 2 µs | 99%, unverified | 96 to 99% |

`table_benchmark` and `apply_benchmark`, which use small values, stayed within their noise.

## Tries and wrong guesses

The first fix served an entry of any size unverified if a write reached it meanwhile, on the guess that this is rare for a small one. An outside check read wrong values from a hot 400-byte record. A small entry is now copied again.

The second verified a large entry in the table, after the copy. It had to excuse a failure if a write came meanwhile, and a put in between would have hidden the damage from it.
