# K998: a small disk may stop a voter for good

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

It has not been staged. It is the rest of [K151](K151-log-takes-the-checkpoints-room.md) and [K269](K269-fold-has-no-room.md).

## Cause

A voter that lags while the table grows may need a larger checkpoint than it kept room for. A fold of its log helps only if some state in that log fits.

## Fix

[Holding the next checkpoint's room](../held-room.md) was built, and does not help here, since it follows the table's present size.

Left to try: refuse writes that grow the table beyond what a majority's disks can checkpoint. A check at the start cannot do that, since the documented size depends on what the table will come to hold.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
