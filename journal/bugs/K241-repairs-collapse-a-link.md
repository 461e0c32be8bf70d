# K241: Repairs alone collapsed a link with a very shallow queue

Status: open.

## Found by

The outside check of 0.6.0, on flow control.

## How it showed

With a queue of two frames before each replica, reads were refused for as long as the 6 s watched after a short overload. Several frames were sent again for each new one, and no writer was slowed.

## Cause

A link counted as full only while frames were late, and such a queue drops them first. So no pace was set, and the repairs overflowed the queue again.

## Fix

`flow::Overflow` finds a link full when half of the new frames are lost while the rest queue. The replica reports nine tenths of what the link delivered, and the usual law sets the pace. If a much lower load is lost as well, the finding is dropped.

**It is open in part.** The finding takes 64 frames or more, and reads are refused until then and while the backlog is repaired: 40 to 70% during the first case's second of overload.
A replica now [keeps the finding](../spacing-on-full-links.md) for a minute at the default bound, so later bursts refuse next to no read.
Where such links also lose a tenth at random, a later burst can still refuse most reads. A policer, which has no queue at all, is not found.

## Test

`NarrowLinks.AllServeAgainAfterABurstOverflowsAQueueOfTwoFrames` and `AnOverloadOfAShallowQueueSlowsWritersAndNotReaders` refused every read before the fix, in a build that still sent [copies](K234-shallow-queue-never-recovers.md).
The two `BadCablesDoNotPass…` scenarios hold the other side. `ALaterOverloadOfAShallowQueueRefusesNextToNoRead` holds the memory. `TheStartOfAnOverloadOfAShallowQueueRefusesNextToNoRead` is expected to fail.

## Cost

In an overload, writers get about three quarters of such a link. Many replicas that lose over half of their frames at random, while frames also wait, slow writers and repairs until the finding is dropped. That is tried again every few thousand frames.

## Tries and wrong guesses

| Try | Result |
|---|---|
| A window without loss clears the record of what the link delivered | With a tenth lost at random too, the pace sank to a fifth of the link and stayed there. |
| Loss alone, with no sign of a queue | Random loss of 60% set a pace that starved the repairs: 71% refused, against 5%. |
| The figure rises as fast as a deep queue's | The link collapsed again and again: 9% refused in a steady overload. |
| Dropping a finding also takes a queue | A lower load has none, so a false finding stayed, in 2 seeds of 40. |
| [A new primary starts at the lowest pace](../../experiments/slow-start.patch), which rises by a quarter in each round | The first half second still refused 45% of reads, against 52%. The pace passes the link long before half of the frames are lost. Six other scenarios failed, since it holds back loads that need no pace. |

A sender learns a link's rate only by passing it, or by being told. A shallow queue shows nothing before it drops frames, and a policer's drops look like a bad cable's. So what is left is a setting for the replicas' rate, or padding that fills the links before writers do. Neither was built. An interface's own speed is no default for it, since the narrow port is the replica's and not the primary's.
