# K158: a node's thread that stuck while it published its vitals hung those who watch it

Status: fixed.

## Found by

The project's own `test_the_watchdog_restarts_a_voter_only_while_the_others_serve`, which failed once on a loaded machine.

## How it showed

The test's first wait, for three stuck voters to say that they are not restarting, ran out. That run left no logs, and 167 more passed. Stopping a voter's
thread again and again while a client asked for `INFO` gave the same symptom at the 66th stop: `INFO` hung, and that voter alone never said it.

## Cause

The node's thread held the bulletin's mutex while it filled in its vitals. If it stopped there, every reader waited for it: `INFO`, `NODES`, the metrics, and the
steward, which reads the other voters' addresses there. Such a voter was never restarted. 0.5.1 has the same lock.

## Fix

The bulletin has three copies, and the node's thread hands one over with an atomic exchange. Only readers share the mutex.

**`INFO` on a voter can still hang (K162).** The node's thread also takes the disk's locks to report on it, and `INFO` and the metrics need those too. The same probe met that after 892 to 1,335
stops, in three runs. Each time the steward went on, and the voter said that it was not restarting. `test_a_voter_answers_info_wherever_its_thread_sticks` is expected to fail.

## Test

`BulletinTest.AReaderHasTheOldValueWhileThePublisherIsStuck`, which fails without the fix.

## Cost

Two more copies of the vitals. A turn in which none are wanted still costs one load.

## Tries and wrong guesses

Repeating the test under load did not show it.
