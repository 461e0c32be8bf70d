# K84: with a small `retransmit_buffer`, an epoch never opened, or nobody stood

Status: fixed.

## Found by

The outside checks of 0.5.1, on the protocol and on storage.

## How it showed

A standby that had not yet applied a long backlog was elected. The opening needed a standby with a 4 MiB buffer, and never came. And after a power cut with just under 4 MiB uncommitted, voters with that buffer never stood.

## Cause

A log may reach only one ring beyond what is applied. A new primary forgot the commit mark, so nobody could apply any more before the opening, which lay beyond the small ring. And the smallest ring had no room for an opening record
behind all that may be uncommitted.

## Fix

- A new primary starts from the highest commit mark in its own records, as a start's replay does.
- A voter's ring is at least 256 KiB larger than all that may be uncommitted, and that bound now counts the batches that are admitted and not yet logged.
- A voter whose ring is full as an epoch ends first applies some of what is committed.

Epochs that never open can still fill any ring. That is [K124](K124-unopened-epochs-fill-the-ring.md).

## Test

`UnequalSettings.AnEpochOpensThoughItsPrimarysBacklogExceedsAStandbysRing`, and `test_the_least_buffer_has_room_for_an_election_behind_all_that_can_be_uncommitted`. No test stages the third point.

## Cost

256 KiB on a voter with the least buffer.

## Tries and wrong guesses

A first version let any voter with a full ring apply what its records call committed. The marks that it already has are enough for that, so it was taken out.
