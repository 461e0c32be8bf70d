# K810: a voter that got stuck as soon as it served was never restarted

Status: fixed.

## Found by

One failure of `test_the_watchdog_restarts_a_voter_only_while_the_others_serve`.

## How it showed

A restarted voter served 6 ms after its start, and its thread was stopped 9 ms later. It did not ask to be restarted in the next minute, although three other voters served.

## Cause

A voter learned whom to ask only from beacons. A quick restart waits for its seat to fall free, and hears several beacons meanwhile. This restart was slow, so the seat was free already, and the voter served before the first beacon.

## Fix

No node serves before it has had a welcome, and a welcome names a standby as the donor of the log. A stuck voter asks that standby too.

If that standby also stops before the voter has heard a beacon, the voter still has nobody to ask. That falls under [K28](K28-stuck-nodes-never-restarted.md).

## Test

`test_a_voter_that_sticks_as_soon_as_it_serves_knows_whom_to_ask` restarts the voter only once its seat is free. The older test is unchanged.

## Cost

None.

## Tries and wrong guesses

- The first guess was that a voter with no seat could always be restarted. But a voter serves only once it has its seat, so that rule would not have applied.
- Restarting a voter that knows fewer than two others was weighed. It would restart all five if they stalled together just after a founding.
- A welcome has no room for the ten addresses of all the voters beside its 48 epochs.
