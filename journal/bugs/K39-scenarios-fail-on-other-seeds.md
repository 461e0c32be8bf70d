# K39: Some simulator scenarios fail on seeds that CI does not run

Status: fixed.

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

Traces of the third scenario on 100 seeds showed why it misses so seldom:

1. Frames that are 50 ms late, with a tenth lost, look just like those of a full link. The pace falls to 3 MB/s, under a load of 5.4.
2. A link's figure rises slowly, so all serve again only after about 200 ms, and writes pile up meanwhile.
3. Those writes then come at up to four times the load. The primary can read about 44 NACKs a millisecond, and they draw more.
4. Some nodes refuse again, on 62 of the seeds. That is mostly over by 300 ms, when the test begins to count. On seed 6 it comes a little later.

## Fix

- Loss also counts while a replica has used over half of `staleness`. Under a loose bound, which repairs keep with ease, it still stays with repairs.
- A standby applies a quarter of its backlog in a turn, from 4 to 16 KiB. Readers now have 690 µs to spare on average, and had 370 or more in each of 64 seeds.
- [Parity frames](../parity-frames.md) spare the NACKs that the third scenario's backlog drew.
- Lifting a slowdown shortens the turn under way, and the donor holds its scan until the new epoch is applied.

No limit or seed changed.

## Test

`StarvedPrimary.ABurstThatDrawsMoreNacksThanItCanReadSlowsWritersAndNotReaders` stages that burst by itself. Without parity it refused 4.5 to 13% on each of 20 seeds.

The third scenario once ran on seeds 1 and 299, which passed by chance. Of 120 seeds, 15 and 36 missed its limit, with 2.5% and 2.4%. After a small change of timing, 66 alone did, with 3.4%. In the next 50 ms, no seed then refused over 0.5%.
It now runs on twelve seeds, with the same load and times, and every one must meet the limit of 2%.

`sim_k39_lossy` runs seeds 3 and 4, which failed before. The seed that had failed the second scenario no longer did, so `FullSize.FourTimesWhatIsHeldLeavesAQuarterOfTheBoundToSpare` holds the margin itself. It fails without the fix.

## Cost

A standby that is not behind takes more turns for the same bytes. That was not measured on a real machine. In the simulator, an overload's pace rose from 117 to 121 MB/s.

## Tries and wrong guesses

Holding the donor's scan did nothing at first: the hold was set after the donor's first step, which had already written the whole table.

| Try | Result |
|---|---|
| A standby's turn is limited by its measured speed | The same margin. It was dropped, since on a shared core a lower limit would lower the measured speed, and so the limit again. |
| Shorter turns at the primary too | No change. |
| Frames that come in a bunch share the time before them, so that light loss does not pass for chronic | A slow replica that lost half of its frames was then never found lossy, and slowed the writers. Undone. |
| A link is not taken for full while frames arrive out of order | No change: 41 of 60 seeds refused again. The links are found full as the hold begins, when frames are still in order. |

A faster rise of a link's figure was not tried. It would only move the burst out of the test's sight.
