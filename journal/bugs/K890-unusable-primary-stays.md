# K890: a primary that clients or the partner could not use never gave way

Status: fixed.

## Found by

Four testers of 0.7.0, which were models.

## How it showed

The primary's client cable was pulled, its certificate expired, or its host lost the route to the other site. No write was taken for the 40 s that were watched, with four sound standbys. In the first two cases `handover` could not reach it.

## Cause

The health check weighed only frames, disks, CPU and clocks.

## Fix

Each voter has a [handicap](../../docs/design/health.md#handicaps), by which the primary gives way and chooses a successor. A standby passes on `HANDOVER RELAY`, which `tidecast handover` uses when it cannot use the primary.

## Test

`test_unusable_primary.py` and `sim/handicap_test.cpp`.

## Cost

Each voter sends eight TCP handshakes a second. A voter with a handicap can still win an election, and then gives way. `handover NODE` refuses a voter whose handicap is greater than the primary's.

## Tries and wrong guesses

[The decision](../handicaps.md) has the options.

The first version looked up the handicap of any node that a handover named, even a plain replica. The simulator showed that under the sanitizer, as an index out of bounds.
