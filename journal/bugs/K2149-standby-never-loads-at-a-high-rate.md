# K2149: a wiped standby never served again at a rate that the cluster held

Status: open.

## Found by

A model that tested 0.9.0 at its highest rates. 0.8.0 has it too.

## How it showed

Beside 1.5 million `trading` writes a second or more, a wiped standby gave up one snapshot after another until the load ended. Its own thread was fully busy, and its appliers were idle.

## Cause

One thread replays the live writes into the table that it is loading, and the healthy nodes apply them on several. Writers left room for a node that did not gain only while the pace held them back, and here they waited for the primary's table.

## What is fixed

A voter that is [loading](K2400-narrow-voter-keeps-slowing-writers.md) gets that room under any load, once it has failed to gain in eight more spans of 32 bounds than it has gained. It keeps the room until it has caught up. The earlier bounds hold: an outlier gets none, and room that is of no use is offered ever more seldom. `status` says when writers make room.

## Test

`test_a_standbys_appliers_help_to_replay_the_writes_that_come_while_it_loads` shows the cause, and is expected to fail. `LaggingVoter.GetsRoomWithoutAnOverloadOnceItKeepsLosingGround` tests the room, with other tests of when it gets none. The simulator does not charge for a replay, so it has no such case.

The tester's script, with a million keys, ran four times on 24 quiet cores of a virtual EPYC, and the standby served after 4.3 to 6.0 s. In two of those runs it was outrun, and the pace fell to 140 to 220 MiB/s for about 2.5 s. The old code did not serve within 15 s in one run of three. It was not run with 5 million keys.

**With the fix of K2400 it ran three more times, and in one the standby did not serve in 15 s,** beside 1.55 million writes a second. That run was not traced. The standby may have gained just enough to get no room, been taken for lossy, or had its room put off as useless. So the room does not end this bug, and the replay needs the appliers.

## Cost

Writers lose up to half of their rate while the voter loads. The replay still has one thread, so a plain replica that is outrun in this way gets room only in an overload.

## Tries and wrong guesses

At first the room ended whenever the voter's intake passed the load, as it does in an overload. The standby then did not serve within 15 s in two runs of three. Entries load faster than writes replay, so the guess was that room itself raised the intake past the load. The later failure puts that in doubt.
