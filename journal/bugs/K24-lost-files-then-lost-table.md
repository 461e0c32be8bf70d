# K24: a voter that lost its files and then its table blocked writes

Status: fixed.

## Found by

The project's own [journal](../slow-standby-disk.md).

## How it showed

With two voters down, a third lost its folder and then its table. The three took no write, and when all five ran it exited.

## Cause

It can remake its folder only from a table, a snapshot had to hold all that it had confirmed, and only an open epoch says that a donor has applied that much. The epoch could not open without it.

## Fix

After 40 timeouts without an open epoch, it borrows a snapshot from any voter that could lead. Its log is still in its ring, so the snapshot need not hold what it confirmed. If the snapshot's point is in that log, the log stays, and only the table is replaced.
If the point is later by the rule of elections, it replaces the log. Any other is given up. The voter keeps its seat, makes its folder again, and votes by its whole log.

It votes for nobody while it borrows, since a primary that cannot give it a snapshot would interrupt that. The exit remains for when all five run and no voter can lend.

## Test

`LostFiles.ThreeVotersTakeWritesThoughOneHasLostItsFilesAndItsTable`, `LostFiles.ThreeVotersTakeWritesThoughOneThatIsBehindHasLostBoth` and `SlowDisk.AStrandedStandbyBorrowsATableAndKeepsWhatOnlyItConfirmed` fail without the fix.

## Cost

None. The model has no tables.

## Tries and wrong guesses

It was first thought that such a voter must wait, since a donor's snapshot may end before what it confirmed. That holds only if the snapshot replaces its log.

The first build moved the voter's applied point back to the snapshot's. A folder that was being made again then never got its checkpoint, since its new log began later. Now the voter applies its own records up to where it was.
