# K2111: A mirror gave every read an age of 0

Status: fixed.

## Found by

A model that tested the clients of 0.9.0, and wrote none of the code.

## How it showed

150 ms after a kill switch was thrown, a mirror with a bound of 1 s gave the old value with an age of 0.

## Cause

`MirrorCopy::judge` worked out the age only for a refusal.

## Fix

Reads, listings and a feed's contents give the time since the mirror was last known to have all that its node served. That is the time that its bound judges. It leaves out the node's own age, which the feed's replies do not carry.

## Test

`MirrorCopy.AServedReadingHasTheAgeOfTheLastProof` fails without the fix.

## Cost

A read of one field took 157 to 166 ns before, and 161 to 184 ns after, in three runs of each on shared cores.
