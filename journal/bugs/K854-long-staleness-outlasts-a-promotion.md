# K854: a strict pair's old site served after the promotion

Status: fixed.

## Found by

A tester of 0.7.0, which was a model, by reading the code and staging the case.

## How it showed

With `timers.staleness` of 10 s, a replica whose voters had died served the old value for 7 s after the promotion.

## Cause

The primary closed the site early by its own staleness bound, but by at most half of the lease. A node served by its last proof for its own whole bound.

## Fix

No node of a strict site serves by a proof for longer than an eighth of the lease, and the primary always leaves room for that. So it holds for a bound that is raised after the pairing, or on one node alone.
A node that is cut off before the pairing cannot know of it. So a strict pairing is refused if the bound is over half of the lease, and a promotion waits a lease from when the pairing was copied. That last case relies on the documented rule that all nodes have the same bound.

## Test

`test_a_strict_sites_replica_serves_nothing_after_a_promotion_whatever_its_bound` and `test_a_bound_that_outlasts_a_promotion_allows_no_strict_pairing`.

## Cost

A strict site closes 2.44 s after its last answered question, where it was 2.81 s. Each proof tests one more field.

## Tries and wrong guesses

Only refusing the pairing, as the report proposed, misses pairs that exist already, and bounds that are raised later.
