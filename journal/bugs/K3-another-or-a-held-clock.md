# K3: reads on another clock, or on a held one

Status: limit.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

A reader that was forked into a time namespace 60 s behind served a dead node's table. And a replica whose machine was held for 500 ms with its clock served reads that old.

## Cause

The clocks were compared once, when the table was mapped. For the held clock, a deadline is only as good as the clock that it is on.

## Fix

A forked child compares the clocks again.

**A read that waits for nothing cannot know of a held clock.** Take a run without faults in which a replica serves a read. Now hold that machine with all its clocks just before the read, for 500 ms in which the primary applies a write, and delay its frames by as much.
Its memory, its clocks and the frames that it has are the same in both runs, so it serves the read in both or in neither. Only an answer to a question sent after the read began could tell them apart.
`timers.confirm_reads` has every read [wait for such an answer](../pings.md#reads-that-wait). That breaks the goal of 50 µs, so it is off by default.

**A hold that the hypervisor shows is refused,** and a node that was restored with its memory stops. A guest that cannot see holds starts only with `timers.confirm_reads` or its operator's statement. [Holds that show](../holds-that-show.md) has the design and its cost.

**Late frames no longer hide a hold for 0.3 s.** Followers now [ping the primary](../pings.md), and a bound proves nothing beyond two periods of those pings.

**A suspend is not such a hold**, since the kernel counts it. Release 0.6.0 claimed here that any hold which some clock counts was refused, but it read only `CLOCK_MONOTONIC_RAW`, which stops in a suspend.
`Clock` now adds the lead of `CLOCK_BOOTTIME` over `CLOCK_MONOTONIC`, which is the sum of all suspends. It measures that lead again whenever `CLOCK_REALTIME_COARSE` has moved, as it does at each tick and in each suspend.
So deadlines, clock bounds, stamps and election timers all see a suspend as a pause, with no rule of their own. A reader now compares both offsets of its time namespace, and not only the first.

## Test

`TableFileTest.AReaderThatIsForkedOntoAnotherClockRefuses`. `TheClockOfDeadlinesCountsASuspend` uses a time namespace, which moves the real kernel's clocks apart as a suspend does, and two tests in `test_clocks.py` use `lab clock --suspend`.
All failed without the fix. No real machine was suspended. Holds that show are tested in `vmclock_test.cpp`, `holds_test.cpp`, the simulator and `test_clocks.py`. The last also has the test of a hidden hold, which is expected to fail.

## Cost

A process that has a table open reads two files of `/proc` after each fork. Counting suspends takes a reading of the clock from 26.7, 27.5 and 27.8 ns to 28.4, 29.5 and 29.6, in a loop on a busy EPYC of family 26.

## Tries and wrong guesses

Two other designs for suspends were weighed, and not built.

- `CLOCK_BOOTTIME` as the one clock costs nothing, but time daemons slew it, by far more than the 500 ppm that the proof allows.
- Publishing only the deadline on `CLOCK_BOOTTIME`, a tenth short for that slewing, would give up 100 µs of every 1 ms bound. It also needs a second rule that drops the clock bounds.

## What is left

A hold that nothing shows, in a strict pair too. For a read that waits for nothing, no fix exists, as shown above, and waiting cannot be the default where it matters.

| Reads | Would waiting break a goal? |
|---|---|
| On a replica, local or over TCP | Yes. A reply takes three heartbeats, against the goal of 50 µs. And 64 busy replicas would ping at every heartbeat, which is 20 times the rate that [was chosen](../pings.md), where a rate 8 times as high already refused 11% of reads beside a slow primary. |
| Local, on the primary | Yes. Any standby may become the primary, and its reader's thread would then make about 7,000 single reads a second, where its share of the load is 312,000. |
| Over TCP, on the primary | No. They need no ping, and take a heartbeat and a half. |

Confirming reads on the primary's port alone would protect no replica, so it was not built.
