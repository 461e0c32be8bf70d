# K39: Some simulator scenarios fail on seeds that CI does not run

## Found by

The project's own [journal](../outside-check-0.5.1.md).

## How it showed

Eight scenarios each failed on a few seeds in 200. Any change to the protocol moves those seeds, and none of the six named ones still failed. So the scenarios ran again, on about 125 to 300 seeds each.

## Cause

| Scenario | Cause |
|---|---|
| `SixThatKeepLosingFrames…`, 10 seeds in 130 | Loss counted as chronic only after a refused read. A replica that lost 30% of its frames refused only now and then, so by luck it could draw 10,000 repairs a second for long. |
| `FourTimesWhatIsHeld…`, 1 in about 650 | A busy standby applied up to 24 KB between two confirmations. Commits then came in clumps of 40 KB, which made its next turn long too. Readers had 535 µs of the bound to spare on average, and sometimes none. |
| `AllServeAgainAfterTheSwitchHeld…`, 3 in about 450 | Once the pace had risen, the writer's backlog came at three times the usual rate, and the NACKs for it overloaded the primary again. This is [K23](K23-primary-stays-buried.md). |
| `ASlowConsumerWhoseRingRunsDry…` | The simulator charged a turn as it began, so a slowdown went on after it was lifted. |
| `SnapshotsSpliceInTheWritesOfANewEpoch` | The donor had written the whole of its tiny snapshot before the handover, so the scene was missed. |

## Fix

- Loss also counts while a replica has used over half of `staleness`. Under a loose bound, which repairs keep with ease, it still stays with repairs.
- A standby applies a quarter of its backlog in a turn, from 4 to 16 KiB. Readers now have 690 µs to spare on average, and had 370 or more in each of 64 seeds.
- The third is open again as part of K23, whose fix was undone. It fails on about 1 seed in 13, such as seed 6, where 2.3% are refused against a limit of 2%.
- Lifting a slowdown shortens the turn under way, and the donor holds its scan until the new epoch is applied.

No limit or seed changed.

## Test

`sim_k39_lossy` and `sim_k39_held` run seeds 3, 4 and 299, which failed before. Seed 299 passes by chance, and not by a fix. The seed that had failed the third scenario no longer did, so `FullSize.FourTimesWhatIsHeldLeavesAQuarterOfTheBoundToSpare` holds the margin itself. It fails without the fix.

## Cost

A standby that is not behind takes more turns for the same bytes. That was not measured on a real machine. In the simulator, an overload's pace rose from 117 to 121 MB/s.

## Tries and wrong guesses

Holding the donor's scan did nothing at first: the hold was set after the donor's first step, which had already written the whole table.

| Try | Result |
|---|---|
| A standby's turn is limited by its measured speed | The same margin. It was dropped, since on a shared core a lower limit would lower the measured speed, and so the limit again. |
| Shorter turns at the primary too | No change. |
| Frames that come in a bunch share the time before them, so that light loss does not pass for chronic | A slow replica that lost half of its frames was then never found lossy, and slowed the writers. Undone. |
