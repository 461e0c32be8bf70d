# K2150: a flood of large values made plain replicas refuse reads, and writers were not slowed

Status: fixed.

## Found by

A model that tested 0.9.0 at its highest rates.

## How it showed

Four equal replicas, two on each core, refused a quarter of their reads beside values of 100 to 250 kB. Beside as many bytes of small values they refused a few in a hundred.

## Cause

A follower counted a turn as work only if it applied something. A large record takes dozens of turns to receive, so the follower reported too high a capacity, or nothing.

## Fix

A turn also counts if its frames leave part of a record.

## Test

`Monitor.CountsTheTurnsThatReceiveALargeRecord`. The tester's script ran on 17 quiet cores of a virtual EPYC:

| Which turns count | Runs | Reads refused | MB/s |
|---|---|---|---|
| As in 0.9.0 | 3 | 21 to 33% | 387 to 459 |
| Part of a record, less any time in which no frame waited | 3 | 2 to 18% | 315 to 414 |
| Part of a record, like a turn that applies (chosen) | 4 | 2 to 10% | 385 to 443 |

Beside small values the same replicas refused up to 6.5%. What remains on cores that are shared and full is [K1120](K1120-saturated-cores-serve-nothing.md).

## Cost

Such a flood is held to a somewhat lower rate, which is the purpose.

## Tries and wrong guesses

The tester counted every turn in which a frame brought log, and saw under 1% refused. In the simulator that halved the rate of small writes in an overload, and failed over ten scenarios.
