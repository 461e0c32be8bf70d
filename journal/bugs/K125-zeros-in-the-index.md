# K125: zeros in the index passed for missing keys

Status: fixed.

## Found by

The outside check of the fixes to storage.

## How it showed

A primary's table file was cut in the middle of its index. It acknowledged 1,200 removals that it never made, and the keys stayed on every node. Readers of a cut table said that keys were missing.

## Cause

On a tmpfs with huge pages, a cut zeroes the rest of its page, and a mapping can go on reading that with no `SIGBUS`. The header stayed sound, and a slot of zeros was an empty slot.

## Fix

In a table's file an empty slot has a pattern that is not zero, and any other slot without an offset is damage. Readers, listings, the sequencer, puts, removals and the scrub all test for it. A private table keeps zero, so that a tool touches only the part of a large index that it uses.

## Test

`TableFileTest.ZerosInTheIndexAreNotTakenForMissingKeys`.

## Cost

A node writes its whole index once at a cold start.

## Tries and wrong guesses

The fixes of K1 and K2 took a zeroed slot for a case that no check could see, and that no ordinary fault makes. Both were wrong.
