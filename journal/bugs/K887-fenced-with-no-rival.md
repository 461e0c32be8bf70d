# K887: a client is fenced for good, with no rival

Status: open.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A client's first claim was lost on its way, others wrote, and all five voters restarted. Every write of that client was then fenced. It had written nothing.

## Cause

The [recent forgets](../recent-forgets.md) are in memory only. After a restart the primary cannot rule out that the claim was applied, and that a replacement has since forgotten the name ([K253](K253-earlier-client-returns-after-forget.md)).

## Fix

None yet, for lack of time. The fix to try is to keep the number of the last forget in the table, perhaps one for each of some hundreds of hashes of names, and to start `Forgets` from those.

## Test

`test_a_lost_claim_fences_nobody_through_a_restart_of_all_voters` is expected to fail.

## Cost

None.

## Tries and wrong guesses

By reading, rebuilding the forgets during replay is not enough, since a voter that keeps its table or has a new checkpoint replays nothing.
