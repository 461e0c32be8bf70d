# K204: a whole entry that the hash does not count spoils a checkpoint

## Found by

The simulator, on the last 20,000 fresh seeds: 885005364, the only one that failed.

## How it showed

The simulator made a stray write in the primary's table, and the primary ended a checkpoint just afterwards. The standbys deposed it within a millisecond, but it was killed before a snapshot had replaced that checkpoint. Its start then refused the folder, so it counted as a bad disk. No write was lost.

## Cause

The stray entry has a valid check and a valid slot, so the scan copies it. The hash at the checkpoint's end was published before it, so that hash agrees with the standbys' and leaves the entry out. Nothing compares the entries with the running hash, short of a load.

A flipped bit cannot make such an entry. A bug could, or old pages that are put back in the table's file. A backup is spoiled in the same way, and `inspect` or `restore` then refuses it.

## Fix

It is open. It was found too late for a fix to be built and tested.

## Test

`Directed.ACopyOfATableWithAnEntryOutsideItsHashDoesNotEndOrCanBeLoaded`, which is expected to fail.

## Cost

None.

## Tries and wrong guesses

None was built. A scan that met no write could add up its entries' terms, and compare the sum with the hash. Under writes that needs the terms of the entries that changed meanwhile.
