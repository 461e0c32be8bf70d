# K1250: a voter's second process can save a promise that its start refuses

Status: open.

## Found by

A model, with fresh seeds of the simulator: `tidecast sim --stalls --seed 71240`. No thread stalls in that run. It was not shown on real processes.

## How it showed

Two processes ran as voter 4 while the cluster was founded, and one had a slow disk. A start from that one's folder was refused as one whose log is missing. The process had confirmed nothing, so no data was at risk.

## Cause

A start takes a founded member's folder with no log for one that has lost it. So a voter that becomes a member with no log saves that it is not founded, until it joins.
That rule looks at the log in memory. The process had the opening record there, and a promise passes the records that wait for the disk.

A founding waits until all five voters have synced its opening, so it takes a process that the founding did not count.

## Fix

None yet. [newcomer-by-its-disk.patch](../../experiments/newcomer-by-its-disk.patch) extends the rule to a voter whose folder has never held any of a log. Its test passes, but it has not been through the simulator's other tests or fresh seeds.

## Test

`Founding.LeavesATwinAbleToStartWhoseDiskWasBehindTheOpening`, which is in that patch. It fails without the patch's change to `Membership::settle()`.

## Cost

None is expected.

## Tries and wrong guesses

The first guess was that the simulator's copy of a live folder was torn. It copies only what is synced, as a power cut leaves it.

Asking whether `Log::synced()` is zero was rejected on paper. It is also zero while a snapshot replaces an old log, and that folder must not pass for an empty one.
