# K359: `clients_busy_us` left out much of the client threads' work

Status: fixed.

## Found by

The search for what limits writes besides deciding and applying.

## How it showed

When connections had to wait for the node, `stages` gave `clients` 230 to 510 ns a write, though parsing and drafting profiled as they did at 700 to 945.

## Cause

A turn counted only if it began with a ready connection. One that waits for the node to take its backlog is tried from another list, so its writes were free. So was every look at the sockets.

## Fix

A turn also counts if it takes a request, and it includes the look before it, unless that could sleep.

## Test

`BusyTime.CountsWritesThatHadToWaitButNotTheWaiting` fails without the fix. Behind a saturated sequencer, `perf` found two client threads at work or in socket calls in 92% of its samples, and the meter gave 95%.
For 0.6.0 those figures were 74% and 45%.

## Cost

One more reading of the clock for each look at the sockets.

## Tries and wrong guesses

The thread's whole processor time is no yardstick, even with `idle = "sleep"`. A backlog wakes the thread every 20 µs, which took 58% of a core while the meter showed 16%.
