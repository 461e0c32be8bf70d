# K39: Some simulator scenarios fail on seeds that CI does not run

## Found by

The project's own [journal](../outside-check-0.5.1.md).

## How it showed

Eight scenarios each failed on a few seeds in 200. Any change to the protocol moves those seeds, and none of the six named ones still failed. So the scenarios ran again, on about 125 to 300 seeds each.

## Cause

| Scenario | Cause |
|---|---|
| `ASlowConsumerWhoseRingRunsDry…`, as with seed 9006 | The simulator charges a turn as it begins. So a 400-fold slowdown went on for up to 40 of the 50 ms allowed after it was lifted. In a trace, the replica served 32 ms after it really ran again, having applied at full speed throughout. |
| `SnapshotsSpliceInTheWritesOfANewEpoch` | The donor had written the whole of its tiny snapshot before the handover, so the scene was missed. |
| `SixThatKeepLosingFrames…`, 5 seeds in 125 | This is the bound that was [put back](K40-weakened-tests-and-promises.md). A lossy replica turns to a donor only once it has refused reads, so one that repairs keep serving goes on drawing them. Those seeds were not traced. |
| `AllServeAgainAfterTheSwitchHeld…`, 2 in 125, and `FourTimesWhatIsHeld…`, 1 in 125 | Not traced. They refused 2.7% and 0.8% of reads in the seeds that were read, where 2% and 0.5% are allowed. |

The other four did not fail in 125 seeds.

## Fix

Lifting a slowdown now shortens the turn under way, and the donor holds its scan until the new epoch is applied. No limit changed. **The last three scenarios are open.**

## Test

The first two scenarios, which now pass 125 and 300 seeds. The open ones have no test that is expected to fail, since the next change to the protocol would move its seed.

## Cost

None.

## Tries and wrong guesses

Holding the donor's scan did nothing at first: the hold was set after the donor's first step, which had already written the whole table.
