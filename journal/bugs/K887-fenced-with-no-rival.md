# K887: a client is fenced for good, with no rival

Status: limit.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

A client's first claim was lost on its way, others wrote, and all five voters restarted. Every write of that client was then fenced. It had written nothing.

## Cause

The [recent forgets](../recent-forgets.md) are in memory only. After a restart the primary cannot rule out that the claim was applied, and that a replacement has since forgotten the name ([K253](K253-earlier-client-returns-after-forget.md)).

## Fix

It is fixed in part. Each forget now puts one of 256 marks in the table, chosen by the name. A claim is in doubt only if both the memory and the mark allow a forget after its `since`. So the case that showed is gone.

What remains also needs another name with the same mark to be forgotten while the claim is unanswered. To rule that out, a cluster must tell any set of forgotten names from any other, which no bounded table can, and `FORGET` exists to bound it.

## Test

`test_a_lost_claim_fences_nobody_through_a_restart_of_all_voters` was the marked test. `Forgets.NoNameIsTakenForAnotherOnceTheMemoryIsLost` shows what remains, and is expected to fail.

## Cost

Up to 49 KiB of the table. A forget by an earlier release left no mark, so the marks serve only a claim whose `since` [names its book](K1170-claim-across-an-upgrade.md).

## Tries and wrong guesses

By reading, rebuilding the forgets during replay is not enough, since a voter that keeps its table or has a new checkpoint replays nothing.

Claiming a free name in two steps, of which the first may be repeated freely, seemed to need no memory. But to a user it only drops the promise that a replaced client stays out.

The proof does not depend on the commands. A client whose claim is unanswered cannot know whether it was applied. If it was, and a replacement has since come and forgotten the name, the client must stay out. If it was not, and the name was left alone, it should go on.
The client has seen the same in both cases, so only the cluster can tell them apart, and for any of the names that were forgotten meanwhile. With `b` bits it tells at most `2^b` sets of names apart. More marks, or a search of the retained log, would make the case rarer and not end it.
