# K21: Two slow standby disks hold up an election

Status: open.

## Found by

The project's own journal and documents.

## How it showed

Two standbys had syncs of 500 ms and 40 MB of backlog. After the primary was killed, writes took 13 to 18 s to return. In [other runs](../cheap-elections.md#the-tails) the backlog came from starved checkpoints that held the log back.

## Cause

An epoch opens once three joined voters have synced its opening, and with it all that comes before. With the primary gone and two of the four standbys behind, one of those two must write its backlog first.
It wrote 2 MiB with each sync. A young log's segments hold only 2 MiB, and each new one cost two more syncs, for its label and for the promise that names it. The voter did not even vote until it was done.

## Fix

- Batches share a sync. The log's thread goes on writing for as long as its last sync took, so a disk whose syncs are quick, or that only lacks bandwidth, still confirms each batch.
  Each header says how many bytes before it share its sync. A bad batch is damage if any later header calls it synced, and torn otherwise. The field is the upper half of the old size, which was always zero, and zero is what older logs mean.
- A small segment grows to the largest size in place, if syncs take over 20 ms and the disk has room for six such segments. Its label names both sizes, so a file of any other size is still damaged.
- A promise passes the records that wait, and a voter with a backlog grants a pre-vote, unless its disk is overdue. It still does not stand. It votes by its log in memory, which holds all that it confirmed. The model has always allowed that.
- Batches that share a sync take in what arrives meanwhile, so the opening goes with the backlog.
- No checkpoint holds a voter's log back until an epoch is open.

| Code | Until writes return, s |
|---|---|
| 0.6.0 | 13 to 18 |
| All but the fourth change | 2.4, 2.0, 2.0 |
| All | 1.9, 1.9, 1.9 |

The first three changes were not timed apart. Four syncs remain, which is the floor for one thread: the rest of the one under way, the vote, the backlog with the opening, and the write itself. A backlog that crosses the end of a full-sized segment costs two more.
A disk that lacks bandwidth still needs the time to write its backlog, and so does one on which each write is slow, since batches are written one at a time.

## Test

`test_two_standbys_with_slow_disks_do_not_hold_up_an_election` was expected to fail, and now passes. `BacklogTest` has the shared sync, its torn and damaged batches, and the grown segment. `SlowDisk.TwoOfThemVoteAheadOfTheirBacklogs` is the simulator's. `TwoOfThemDelayAnOpeningByOneSyncAtMost` is expected to fail: with syncs of 60 ms, the epoch opens after 161 to 221 ms.

`BacklogTest.AGrownSegmentThatIsCutBackIsDamagedWithoutTheNote…` was expected to fail, and now passes.

## Cost

As first built, this widened [K171](K171-last-batch-passes-as-torn.md) from one batch to as much as a segment. That was [K750](K750-a-shared-sync-passed-for-torn.md), whose fix adds one sync to each shared one. The times above are from before it.
A header can speak only of earlier syncs. A header written after each sync, with no sync of its own, was considered: under load the next batch overwrites it, and that is just when a power cut would tear it.

A grown segment that is cut back to exactly its first size looks like one whose growth was never synced. So the promise names the log's end before anything beyond that size is confirmed. That takes the place of the sync of `last-batch`, or else costs one sync for each segment that grows. Only the slow fail-over stays open.

In an election, a voter's log may pass its bound by the backlog that was in memory.

## Tries and wrong guesses

A bound on the third standby's backlog was built: while all four standbys answer, the log may run 4 MiB ahead of the third. But with two standbys at 300 ms a sync, 40 MB of writes took 10.1 s in place of 1.2 s, and single writes waited 630 ms in place of 46 ms.
Two disks that hang would stop all writes until they are overdue. That makes an outage of two faults in order to shorten one of three, so it was undone.

The first plan was only to share syncs. Counting showed that it would gain nothing in this case, since a sync covers one file. Three other ways round the small segments fell to argument:

| Design | Why not |
|---|---|
| Every spare has the largest size | An idle voter would reserve 256 MiB. |
| The keeper replaces its spares with a large one | That takes two more slow syncs. |
| Several segments are synced side by side | A start would have to accept a torn segment before a whole one. |
