# K848: `--can-stop` released the last copy of an acknowledged write

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

Three voters had lost their disks, and only a replica held a write. `--can-stop` said yes for it, and a reboot lost the write.

## Cause

Every replica was allowed to stop, with or without a primary.

## Fix

Without a primary, the command takes fresh reports from [all its servers](K849-status-trusts-one-server.md). A replica may stop only if a voter holds as much. One that is not heard may stop only if three voters with data are.

## Test

`test_a_replica_with_the_last_copy_may_not_stop`.

## Cost

Without a primary the answer waits for each node's next report.

## Tries and wrong guesses

Another replica with the same writes does not count, since both might be told yes at once.
