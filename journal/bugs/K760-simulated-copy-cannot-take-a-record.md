# K760: a simulated warm site could not take a record

Status: fixed.

## Found by

The [release checks of 0.7.0](../release-checks-0.7.0-simulator.md): `tidecast sim --two-sites --crashes --seed 770500474`.

## How it showed

After the faults had ended, the warm site copied nothing more, and the run failed with `progress: the last write is not confirmed`.

## Cause

The fault was the simulator's. A primary leaves at most half of its buffer unacknowledged, and a warm site copies each record whole. The simulated live site had doubled its buffers to 32 KiB, and then made a record of 8,366 bytes.
The warm site still had 16 KiB, so it could never admit that record. The simulated operator doubles a warm site's settings when it reports too little capacity, but the record of the rise came later in the log.

Real nodes cannot be configured so. A record has at most 1.5 MiB, and a voter's ring at least 4.25 MiB. The other two limits on admission are 4 MiB or more.

## Fix

Once the faults have ended, the simulated operator doubles the warm site's settings if its next record exceeds half of its buffer. The faults, the workload and the limit on progress are unchanged.

## Test

The seed passes. A `static_assert` in `voters_ring_size` now holds the real limits to that rule. No test replays the seed, since any change of timing would take its case away.

## Cost

None.

## Tries and wrong guesses

The rise in capacity was suspected first, but the copy had stopped about 90 writes before it.
