# K765: two replicas on slower links left the writers a tenth of their rate

Status: fixed.

## Found by

Cases that were staged for a second reading of the fix of [K751](K751-a-crowd-without-tables-is-overrun.md).

## How it showed

In the simulator, four plain replicas had links of 10 MB/s and two had 4 MB/s. Writers offered 20 MB/s. After about 7 s they fell from 8.6 MB/s to 0.8 MB/s, though two such replicas are promised to slow nobody.
That lasted for about 5 s, with or without K751's fix. If the two had restarted, it lasted to the end of the run with that fix, and did not happen without it. Three of 30 did the same. Release 0.6.0 was not tried.

## Cause

The pace rightly passed the two over. But they missed the same bytes, and the primary broadcasts what a second node asks for. Such repairs may take nine tenths of the time on full links, and the two could never get enough of them.

## Fix

While only a few plain replicas are far behind, their NACKs draw only unicasts.

## Test

Both cases of `TwoBehindSlowerLinks` fail without the fix. With it, the staged writers kept at least 8.5 MB/s in every second.

## Cost

Bytes that several of those few ask for are sent once to each, within the same budget for repairs.

## Tries and wrong guesses

The first guess was that the two asked too much while they loaded. Neither ending their requests for kept frames then, nor counting their loss as chronic then, helped. Counting any loss of over half as chronic helped in only one case of three.
