# K1250: a voter's second process can save a promise that its start refuses

Status: fixed.

## Found by

A model, with fresh seeds of the simulator: `tidecast sim --stalls --seed 71240`. No thread stalls in that run. It was not shown on real processes.

## How it showed

Two processes ran as voter 4 while the cluster was founded, and one had a slow disk. A start from that one's folder was refused as one whose log is missing. The process had confirmed nothing, so no data was at risk.

## Cause

A start takes a founded member's folder with no log for one that has lost it. So a voter that becomes a member with no log saves that it is not founded, until it joins.
That rule looks at the log in memory. The process had the opening record there, and a promise passes the records that wait for the disk.

A founding waits until all five voters have synced its opening, so it takes a process that the founding did not count.

## Fix

The rule now also covers a voter whose folder has never held any of a log (`Log::has_synced`). Every voter that a founding counted has synced its opening, so this takes the founding from no voter that the cluster needs.

## Test

`Founding.LeavesATwinAbleToStartWhoseDiskWasBehindTheOpening` was expected to fail, and now passes. So does seed 71240. The model is unchanged, since it does not say which files a start refuses.

## Cost

None.

## Tries and wrong guesses

The first guess was that the simulator's copy of a live folder was torn. It copies only what is synced, as a power cut leaves it.

Asking whether `Log::synced()` is zero was rejected on paper. It is also zero while a snapshot replaces an old log, and that folder must not pass for an empty one.
