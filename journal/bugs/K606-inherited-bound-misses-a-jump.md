# K606: an inherited bound misses a jump of the new primary's clock

Status: fixed.

## Found by

A review of the change that lets followers inherit their bound over a fail-over. That change had widened the simulator's excuse for clock faults, in `ClockFaults::on_leading`.

## How it showed

A standby's clock jumps ahead after it has read the old primary's last stamp, and it is then elected. If a replica's frames become as late at that moment, no stamp reveals the jump, and the replica serves until its inherited bound expires.
Release 0.6.0 has that window only for a jump of a sitting primary's clock, since each node probes a new primary before it serves.

## Cause

The tie between the two clocks is taken before the election, and only the new primary's clock measures the time since.

## Fix

The inheritance is taken out, before any release had it, and the oracle has lost `on_leading`. Each node again probes a new primary before it serves.

## Test

`Clocks.AJumpBeforeAPrimarysElectionMisleadsNoReplica` kills the primary, delays one replica's frames by two election timeouts, and steps every standby's clock ahead by as much. It failed before the fix.
`test_a_primary_cut_off_with_a_replica_acknowledges_and_serves_nothing` had been relaxed for the inheritance, and again demands that an unheard replica refuse at once.

## Cost

A simulated fail-over takes 5.8, 11.7 and 29 ms with 64, 300 and 1,000 replicas, where it took 4.4, 4.4 and 5.2. So [K580](K580-probes-in-a-stampede.md) is open again.

## Tries and wrong guesses

On paper, tying the old stamp to the start of the new reign is safe. But the bound is then loose by the length of the election, which is more than the default `staleness`.
