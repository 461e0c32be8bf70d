# K2372: A mirror with a bound of 100 ms served a kill switch as off for 3 s

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

One replica had a `timers.staleness` of 3 s, and lost the broadcast. A mirror that followed it served an old value for 3,055 ms after five nodes had served the new one.

## Cause

`Feed::prove` dated a proof from when it asked, as if the node's data had no age. So the true bound was the mirror's plus its node's, and the reported age was too low by as much.

## Fix

A mirror's connection sends `CLIENT AGES`, and a packed reply of `CHANGES` then ends with the age of its number. The proof is dated that much earlier. A node of 0.9.0 gives no age, so its whole bound counts.

A feed leaves a node whose data is older than half the mirror's bound. All nodes may be as old, so it stays twice as long on each next one, from 100 ms to 10 minutes. `Pace` still judges a node by proofs without the age.

Two simpler fixes lost. Passing over nodes with a wider bound, or always subtracting the bound, would make a default mirror refuse for good on a sound cluster with a bound of 100 ms, which is advised for slow networks.

## Test

`FeedsTest.AMirrorsAgeAndBoundCountItsNodesOwnAge`, and `test_a_mirror_keeps_its_bound_on_a_node_with_a_wider_one_and_then_leaves_it` in `test_mirror.py`.

## Cost

A few bytes in each reply, and no round trip. A mirror refuses if heartbeats are rarer than its bound, or if its node runs 0.9.0 with a bound near the mirror's or above.
