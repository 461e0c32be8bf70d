# K322: one thread could undo the count of a suspend

Status: fixed.

## Found by

Reading the fix of [K3](K3-another-or-a-held-clock.md). No release had this bug.

## How it showed

Only in a test. A thread that was frozen while it measured the suspends woke after another had counted the new one, and put the old sum back.
Until the kernel's next tick, that process's clock was behind by the whole suspend, so its readers could take an old deadline for a live one. A measurement takes about 75 ns of each tick.

## Cause

When its compare-and-swap failed, the thread tried again with the same readings.

## Fix

It loads the sum before it reads the clocks, and reads them again if the sum has changed.

## Test

`Suspends.AThreadThatWasMeasuringDuringOneDoesNotHideItFromTheOthers` freezes a thread after each of its readings, and failed with the old loop.

## Cost

None was measured. The usual path is the same.

## Tries and wrong guesses

Letting the sum only rise was dropped on paper. In a time namespace the lead can be negative, and a suspend that was shorter than that would not count.
