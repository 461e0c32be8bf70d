# K1082: a replica does not object to a candidate that was replaced since the copies

Status: fixed.

## Found by

A model that tested the fix of [K990](K990-three-old-folders.md).

## How it showed

The five folders were copied, a voter was replaced, and more was written. When the copies were put back, the replaced voter won, although a replica with the later writes heard everything.

## Cause

`Peer::on_message` dropped every frame of a lower tenure, and the last call with them.

## Fix

A node that hears no primary answers a last call whatever the candidate's tenure. An objection grants nothing.

## Test

`test_they_elect_no_voter_that_was_replaced_since` in `test_old_copies.py`.

## Cost

None.

## Tries and wrong guesses

The test first replaced only voter 0, and the replica was then named even without the fix, probably because another voter stood. It now replaces all five.
