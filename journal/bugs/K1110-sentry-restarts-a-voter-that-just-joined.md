# K1110: a sentry asks to restart a voter that has just joined

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of K28.

## How it showed

A voter was frozen with two others within 0.1 s of joining. Nobody served, yet its sentry asked for its restart. No release had this bug.

## Cause

The sentry takes an empty list of voters to mean that its own has never joined, but it is told only every 100 ms.

## Fix

The node's thread writes the cluster's id and the voters' addresses into the page that it shares with its sentry, before it acts on the frame that brings them. There are two copies, since it may freeze while it writes one.
The sentry gets the keys before the node's first turn.

## Test

`test_a_voter_that_freezes_as_soon_as_it_has_joined_keeps_a_seat_that_is_needed` fails without the fix.

## Cost

None.

## Tries and wrong guesses

A mere flag in that page would leave the sentry with nobody to ask, so a voter that froze just then would never be restarted.
