# K1181: a name whose first address knew nobody never led to the others

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

One name had all five voters' addresses, and the first voter restarted while it was cut off from the segment. A new client could not read, write, open a mirror or take a backup.

## Cause

Since [K1054](K1054-name-stops-at-a-frozen-node.md), the dialers took the first address that replied at all. That node could name no other, and the name counted as one node. A refused login or certificate ended the search too.

## Fix

Both dialers go on until a node knows a primary. If none does, they use the first that answered, and if none answered, they report a refusal before a loss.

## Test

`test_a_name_leads_past_a_node_that_knows_nobody`, and `Cluster.ANameLeadsPastANodeThatKnowsNoPrimaryOrRefusesTheLogin`.

## Cost

A connection to a name with several addresses always asks for `INFO`. While there is no primary it tries every address, and waits for each silent one. A wrong password is tried at each.

## Tries and wrong guesses

Moving on after the caller has passed the node over would still fail the first read, and every run of a tool.
