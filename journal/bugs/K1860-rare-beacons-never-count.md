# K1860: an unusable primary stayed if beacons were rarer than probes

Status: fixed.

## Found by

CI, where `test_a_primary_without_a_route_to_the_other_site_gives_way` once waited for a minute.

## How it showed

With `timers.election` at 2 s and `timers.probe` at 200 ms, a primary that had lost the other site kept its role. Default timers are not affected.

## Cause

A standby's beacon held for two probes, or 400 ms, but beacons came each 667 ms. Voters send them at the same moments of their clocks, and the primary judges as it sends its own. So on one machine it saw a current beacon only if it was late itself.
This was found by reading, since CI keeps too little of the logs. A voter that looked for a table to borrow made the same mistake.

## Fix

A beacon holds for three intervals at least.

## Test

`RareBeacons.APrimaryStillGivesWay`, in the simulator. It failed before on three seeds of four, since the seed draws the clocks' phases.

## Cost

None.

## Tries and wrong guesses

I first suspected a slow last sync on every standby, which also keeps a primary in place until the next write. With these timers it would have had to take 667 ms.
