# K2134: A witness was deaf to voters from before a change of key

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

After a rotation of the key, the voters' machines were rolled back with their key files. They elected a primary and served an old limit beside a running replica that knew better. `status` spoke only of ignored frames.

## Cause

The third round of a rotation drops the only key that both sides have.

## Fix

A plain replica keeps the last 16 keys that reloads took from it, in memory. Under those it opens only vote requests of its cluster, and only to object to a last call while it hears no primary. It changes no state for such a frame, so a stolen old key gains only the acknowledged position. Its counters go on, so no nonce is used twice.

A replica that has restarted has no old key. A voter therefore also warns of a plain replica whose frames name its cluster under an unknown key.

## Test

`test_a_witness_is_heard_by_voters_from_before_a_change_of_key`, and `EnvelopeTest.AFormerKeyOpensOnlyVoteRequestsAndOnlyOnAPlainReplica`.

## Cost

Nothing on the path of an authentic frame but one test of a flag. Former keys stay in a replica's memory until it stops.

## What was tried or left

Storing former keys would keep on a disk the secrets that an operator has removed. Letting a frame with an unknown key stop an election would let one replica with a stale key file block every cold start. So a replica that has restarted since the change is named, and does not stop the election.
