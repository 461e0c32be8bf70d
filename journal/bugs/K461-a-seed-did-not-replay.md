# K461: about 1% of the simulator's seeds did not replay

Status: fixed.

## Found by

The fingerprints that checked the [explicit states](../explicit-states.md).

## How it showed

Two runs of seeds 1 to 500 differed in 5. In the seeds that were traced, the first difference was the count of a snapshot's bytes in a flow report.

## Cause

A loader replays the records that a snapshot omits on real threads, one for each allowed core. They give the same keys and values every time, but not the same places in the heap.
A scan walks the heap, so that node's next snapshot came in another order, and in other chunks. A seed could therefore also run differently on a machine with fewer cores.

Confining the simulator to one core showed it. Each of the five seeds then gave one fingerprint in six runs, while three of them gave two on several cores.

## Fix

A simulated node's table was already marked as having one thread, for its scans. The loader now obeys that mark. The fingerprint covers flow reports again.

## Test

`Snapshot.ATableThatIsKeptToOneThreadIsLoadedWithoutAnother` fails without the fix, given two cores. It counts the threads from inside the load.
The first test counted them between the steps of a simulated catch-up, and an outside check found that it passed without the fix.

## Cost

The simulator no longer runs the loader's threads. Real nodes are as before.

## Tries and wrong guesses

The differences stayed with constant entropy and without address randomisation, and Memcheck found no uninitialised value. A real clock in the snapshot's scan was suspected, but it reads none.
