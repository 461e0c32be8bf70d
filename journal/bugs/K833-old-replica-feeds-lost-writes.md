# K833: an old site's replica gave writes that a promotion had lost

Status: fixed.

## Found by

A tester of 0.7.0, which was a model, by reading the code and staging the case.

## How it showed

The link failed, the live site acknowledged one more write, and its voters died. After the promotion a feed got that write from a surviving replica.

## Cause

The fix of [K820](K820-changes-at-a-closed-site-without-a-primary.md) refused changes once a primary had said that the site was closed. Dead voters say nothing.

## Fix

A node of a paired site gives decoded changes only while it could serve a read. This holds for a pair that is not strict too, whose replicas outlive voters that were truthfully stopped. A request outwaits 100 ms without a proof before it fails.

## Test

`test_a_replica_that_has_lost_its_voters_gives_no_write_that_a_promotion_lost`, for both kinds of pair.

## Cost

At a paired site, a node that has no primary, or is catching up, no longer gives the older changes that it holds.

## Tries and wrong guesses

Raw records are still given, since a switch, an archiver and `site lost` need those of a closed site.
