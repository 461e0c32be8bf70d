# K580: After a fail-over, hundreds of replicas kept spoiling each other's probes

Status: open.

## Found by

The simulator, once it [charged the primary](../many-replicas.md) for each frame and key.

## How it showed

With 1,000 replicas, two thirds of reads were refused in the 200 ms after a fail-over, and some replicas had yet to serve at their end. With 300, all served after 21 to 39 ms.

## Cause

All probed at once, so most probes waited too long to bound the primary's clock. All then backed off by the same steps, and met again.

## Fix

Plain replicas take turns, which ends the stampede. All then served after 5.8, 11.7 and 29 ms with 64, 300 and 1,000 replicas.
[The voters' word](../voters-word.md) now covers that time, and 400 replicas refused nothing. It stays open, since 512 refused 3% of their reads in the 40 ms after the fault.

## Test

`ManyReplicas.RefuseNothingInACalmOrAFailOver` limits the probes, and allows no refusal among 256. `VeryManyReplicas.RefuseNothingInAFailOver` is expected to fail among 600.

## Cost

A replica that needs a welcome waits up to 25 µs for each replica of the cluster.

## Tries and wrong guesses

Serving meanwhile on a bound inherited from the old primary took 5.2 ms with 1,000, but could give old reads ([K606](K606-inherited-bound-misses-a-jump.md)).
