# K2080: voters that were put back to before an upgrade heard only a plain replica's objection

Status: fixed.

## Found by

A tester, which is a model, by listing what else a witness sends besides the objection that [K1943](K1943-witness-unheard-across-an-upgrade.md) mended.

## How it showed

It needs a release with a later format, so it was in none. Three voters went back to their folders and their release from before `upgrade finish`, while the other two ran on, and no plain replica did.
`status` said that those two were not heard, and offered `tidecast retire`. The three then served without two acknowledged writes.

With all five put back, a plain replica that missed their election refused reads, but `status` never named it. So nothing told the operator that writes were lost, or that this replica held the last copy.

## Cause

Only a plain replica answered in the earlier format, and only a request for votes. The fix of K1943 assumed that a cold start waits for all five, which a retirement undoes. A witness is named, and learns what a primary lacks, through its probes.

## Fix

Every node sends its objections and its probes in the format of the last frame that it heard from a voter, if that is earlier than its own. A vote keeps the node's own format.

## Test

`RolledBack` in the simulator, and `test_a_witness_that_missed_the_election_of_such_voters_is_named`. All three failed before.

## Cost

None. It replaces the earlier test of each frame.

## Tries and wrong guesses

Lowering the format of frames also lowered the one against which a voter checks the readers of its raw log, from other threads. That one now only rises.
