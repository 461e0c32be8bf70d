# K17: `recover` on the wrong survivor loses writes that another folder has

## Found by

The project's own documents.

## How it showed

Two voters survived, and one had been stopped for a while. `recover` on that one kept 1 write, where the other held 101.

## Cause

The command sees one folder. The other survivor is on another host, with its node stopped.

## Fix

It stays open, because no fix is possible. Take two histories in which voter 4 stops after write 1. In the first, the others take 100 more writes, and voter 3 survives, stopped, on a host that cannot be reached. In the second, all four others are destroyed.
Voter 4's folder has the same bytes in both, its host hears the same silence, and the operator gives the same command. In the second, `recover` must succeed, since that is what it is for. So it succeeds in the first.

Nothing that the voter could have saved helps, such as that it had a primary when it stopped, because the histories part only afterwards. Nor does asking the network, since the runbook stops every voter first. Only the operator knows that the other folder exists.

The 100 writes are not destroyed: no command changes the other folder, and every message says to keep it. `recover` ends by naming the
epoch and write at which the log ended, and says to recover another survivor instead if `inspect` shows a later end. That is still possible then,
since no other folder has been touched.

## Test

`test_recover_refuses_a_survivor_that_is_behind_another` is expected to fail.

## Cost

None.

## Tries and wrong guesses

A required option that names the other survivors' ends was considered and left. It would break the documented command, and still rest on the
operator's word.
