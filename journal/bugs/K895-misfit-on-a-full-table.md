# K895: a misfit on a full table stops every voter

Status: fixed.

## Found by

The [outside check of 0.7.0](../outside-check-0.7.0.md).

## How it showed

Forged damage made the primary commit a misfit that also removed most values of a full table. The writes behind it used that room. No voter could replay its log until `memory` was raised.

## Cause

A misfit is left out whole, removals included, so the later writes do not fit.

## Fix

The primary no longer makes such a log. It counts the room that unsettled writes have freed as still in use, and a batch waits while the most that it can take would pass the table's limit.
A lone batch is always let through. It is either one write, which is left out whole, or 8 KiB of requests, for which the last sixteenth of the margin is enough from a capacity of 4 MiB.

## Test

`Sequencing.NoWriteUsesTheRoomOfAMisfit` replaces the marked test. It has the same writes, sent through the primary's admission, and replays each.

## Cost

On a nearly full table, writes wait for an acknowledgement once about 5 MiB has been freed since the last. That is counted as a wait for the table. A log that an earlier release left in this state still needs more `memory` to replay.

## Tries and wrong guesses

Leaving out whatever does not fit the node's own table was rejected on paper: nodes with different `memory` would then hold different states, and a lowered setting would drop acknowledged writes in silence.
