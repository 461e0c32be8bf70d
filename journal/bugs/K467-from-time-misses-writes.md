# K467: `--from-time` missed writes after a clock was set back

Status: fixed.

## Found by

Reading the cost of [K428](K428-from-time-reads-the-whole-log.md). No release had it.

## How it showed

If a primary's clock was set back over the time, `changes --from-time` and `CHANGES @time` could begin at its second occurrence, and said nothing.

## Cause

The search bisected each epoch, as if times rose within one. No probe can tell whether they do.

## Fix

Times are shown and compared in microseconds, so a stamp's last three digits were spare. They now number the stretch in which the node's clock has not gone back, and the search bisects one stretch after another.
After 998 steps back, all later records of that process share the number 999, which is never bisected.

In older logs those digits are the clock's own. So the search takes them for a stretch's number only once eight records in a row agree, and never if they are zero. Otherwise it reads on.

## Test

`time_search_test.cpp` compares the search with a scan for every time in a log whose clock goes back twice: with stretches, with older stamps, and with the numbers used up.

## Cost

An older log is scanned. A voter gives up after 32 MiB of that, so that other consumers do not wait, and `changes` then reads from the oldest write, as 0.6.0 did.

## Tries and wrong guesses

These were considered, and not built:

- Stamps that never fall within an epoch would make bisection right. But a clock that jumped a year ahead and was mended would then freeze every stamp until the next election.
- A field of its own would say the same more plainly, but would change the header of every record.
