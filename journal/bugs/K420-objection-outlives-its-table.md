# K420: A standby goes on objecting after it has replaced its table

Status: fixed.

## Found by

Giving the node [explicit states](../explicit-states.md).

## How it showed

A standby's hash differed, and it then lost its table for another reason, such as the scrub. After loading a sound one in the same epoch, it told the primary that it disagreed, until the next comparison.
Two such standbys at once could have made a sound primary give up its table. That was not seen in any run.

## Cause

The objection was a field of `Follower`, which only a comparison, its own timeout or a new epoch cleared. Likewise a reload or a loan cleared the suspicion, and a snapshot did not.

## Fix

`CatchUp` tells `Trust` whenever a table is given up, and every new table starts as `unproven`. `condemned` is now a state, in which a comparison is an assertion failure.

## Test

`Directed.AStandbyDoesNotObjectOnBehalfOfATableThatItHasReplaced` fails without the fix.

## Cost

A node whose hash had differed no longer waits for a comparison before it serves from its new table. It is treated like any other node that has loaded a snapshot.
