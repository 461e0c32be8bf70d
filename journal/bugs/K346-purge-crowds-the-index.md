# K346: removing keys in listing order crowds the index

Status: fixed.

## Found by

A stress test of release 0.6.0.

## How it showed

A job removed the first keys that `LIST` gave, while writers added as many. The same number of keys took ever more work to list, to write and to find missing.

## Cause

Every listing started at the lowest hash. So the keys that stayed had the highest, and shared ever fewer runs of slots.

## Fix

A listing goes once round the hashes, from their start or their middle, and one bit of the cursor says which. When the writer finds 24 keys with homes in one run, listings start in that half. They keep to it until another run has twice as many.
The cursor's code keeps its 24 bits. A cursor from 0.6.0 gets `BADCURSOR`.

## Test

`Purge.OfTheFirstKeysListedCrowdsNoRunAndListingsStayWhole`. In a cluster, after 150 turnovers of 9,000 keys, a listing took 10 calls and 2.2 ms, and at first 10 calls and 1.8 ms. A missing key took 0.53 µs, and at first 0.28.

## Tries and wrong guesses

None of these was built. A random start among a few only makes several crowds, and a start anywhere needs more bits than a cursor has. Changing the start after a count of removals fails when other keys are removed faster than the purged ones.
