# K1057: a mirror or feed that opened in a fail-over never learned the standbys

Status: fixed.

## Found by

A tester, which is a model, with a script on real processes before the release of 0.8.0.

## How it showed

A mirror was given one replica just after the primary had died. When that replica and the new primary were killed later, it stayed refused, though three voters served.

## Cause

A running feed asked a new primary for the voters only if it had ever reached a voter. Its one try at the start had met the dead primary.

## Fix

A feed that has reached no voter tries each primary once in each epoch.

## Test

`test_a_mirror_that_was_told_of_a_dead_primary_learns_the_voters_from_the_next` fails without the fix.

## Cost

A feed whose packets to the voters are dropped is held up once after each election, for 50 ms and an allowance for its round trip.

## Tries and wrong guesses

Trying again and again was not chosen, since it would hold such a feed up for ever, at intervals.
