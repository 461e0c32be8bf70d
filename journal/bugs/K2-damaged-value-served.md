# K2: readers served damaged values

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

After one flipped bit, a limit of 1,000 was read as 16,778,216 until the scrub came by, also after a clean restart.

## Cause

Readers checked offsets and write numbers, but not an entry's check.

## Fix

A reader verifies the whole entry after each copy. For a missing key it looks for a damaged slot or entry that may have hidden it, and verifies the hasher. It refuses as `damaged` if the entry fails and no write has reached it. A listing refuses a page with a key that does not fit its slot.

A slot that had become all zeros was [K125](K125-zeros-in-the-index.md). One case remains: a copy of an entry of over 4 KiB is served unverified if a write reaches it during the verification: refusing it would starve range reads of a large value that keeps changing.

## Test

`DamagedReads` in `src/state/table/damage_test.cpp`. The case that remains has a test that is expected to fail.

## Cost

A check of one to four 400-byte records, in a table of 2 million on a busy machine, went from 820, 330 and 180 ns to 840, 400 and 390 ns in calls of 1, 4 and 16 checks. With ranges it went from 720, 290 and 170 ns to 790, 360 and 360 ns.
A range of a large value costs a pass over the whole value. On a quiet machine, a check by range in calls of 16 went from 99 to 269 ns ([every run](../figures-0.6.0.md)).

## Tries and wrong guesses

The first fix served an entry of any size unverified if a write reached it meanwhile, on the guess that this is rare for a small one. An outside check read wrong values from a hot 400-byte record. A small entry is now copied again.
