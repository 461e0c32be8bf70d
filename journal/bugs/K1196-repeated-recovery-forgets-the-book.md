# K1196: a repeated `recover` called kept writes discarded

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

`recover` failed for lack of room, and succeeded when it was run again. `READAFTER book:n` then said `DISCARDED` for every kept write.

## Cause

The first run had saved a promise without a cluster, and no opening. The second took its book from that promise, and heeded the origin only after an opening.

## Fix

The origin also counts if only the promise's epoch shows the recovery, and it gives the book while the log has no such opening.

## Test

`test_a_recovery_that_failed_once_keeps_the_numbers`.

## Cost

None.

## Tries and wrong guesses

Making the segment first would not help after a kill. Naming the origin in every repeated recovery would vouch for numbers that the first opening has discarded.
