# K17: `recover` on the wrong survivor loses writes that another folder has

## Found by

The project's own documents.

## How it showed

Two voters survived, and one had been stopped for a while. `recover` on that one kept 1 write, where the other held 101.

## Cause

The command sees one folder. The other survivor is on another host, with its node stopped.

## Fix

It stays open, because a folder that stopped early has the same bytes whether or not the cluster went on without it. `recover` now ends by naming the
epoch and write at which the log ended, and says to recover another survivor instead if `inspect` shows a later end. That is still possible then,
since no other folder has been touched.

## Test

`test_recover_refuses_a_survivor_that_is_behind_another` is expected to fail.

## Cost

None.

## Tries and wrong guesses

A required option that names the other survivors' ends was considered and left. It would break the documented command, and still rest on the
operator's word.
