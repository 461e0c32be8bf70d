# K21: Two slow standby disks hold up an election

## Found by

The project's own journal and documents.

## How it showed

Two standbys had syncs of 500 ms and 40 MB of backlog. After the primary was killed, writes took 13 to 15 s to return. In [other runs](../cheap-elections.md#the-tails) the backlog came from starved checkpoints that held the log back.

## Cause

A voter neither stands nor votes while it syncs, and the bound on the unsynced log follows only the two standbys that an acknowledgement needs.

## Fix

No checkpoint holds a voter's log back while it hears no primary.

**A disk that is itself slow still holds the election up.** An epoch opens once three joined voters have synced its opening, and with it all that comes before. With the primary gone and two of the four standbys behind, one of those two must write its backlog first, however early it votes. Only a bound on the third standby's backlog avoids that, and then a second slow disk slows every write, which is a more common loss than this one.

## Test

`SlowCheckpoints.HoldNoLogThatAnElectionWaitsFor` fails without the fix. `test_two_standbys_with_slow_disks_do_not_hold_up_an_election` in `test_disks.py` is expected to fail.

## Cost

In an election, a voter's log may pass its bound by the backlog that was in memory.

## Tries and wrong guesses

That bound was built: while all four standbys answer, the log may run 4 MiB ahead of the third. The test then passes. But with two standbys at 300 ms a sync, 40 MB of writes took 10.1 s in place of 1.2 s, and single writes waited 630 ms in place of 46 ms.
Two disks that hang would stop all writes until they are overdue. That makes an outage of two faults in order to shorten one of three, so it was undone.

Syncing the backlog in larger batches would help only a disk whose every sync is slow, and a start could then no longer tell a torn batch from damage.
