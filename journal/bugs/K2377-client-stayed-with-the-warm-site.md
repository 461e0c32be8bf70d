# K2377: After a stall at the live site, a client of two sites refused every read as `warm` for 8 s

Status: fixed.

## Found by

A model that tested the client libraries, and wrote none of the code.

## How it showed

All of the live site was paused for 2 s. Once it served again, about 530 reads in a row were refused.

## Cause

With two sites, `Replicas::choose` ranks a lost node last for ten times `silence`. So all of a read's tries went to the warm site.

## Fix

If only a site that is not live has answered, the read's last try goes to the other site, and to the node there that was lost longest ago.

## Test

`Sites.ReadsReturnToALostSiteWhileTheOtherIsWarm`.

## Cost

While the live site is silent and the other is not yet promoted, each refused read takes a `read_timeout`, as it does for a client of one site.
