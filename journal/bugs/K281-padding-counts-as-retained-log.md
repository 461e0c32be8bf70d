# K281: a trickle of small writes used up the retained log

Status: fixed.

## Found by

An outside check of 0.6.0.

## How it showed

With `retain_log` at 16 MiB, 8,000 single writes ended an archive whose archiver was away. They were 4% of that size.

## Cause

Each sync is padded to 4 KiB, and the padding counted towards `retain_log`.

## Fix

The setting counts records. Their padding is kept too, within the voter's [share of its disk](../retained-log.md).

## Test

`DiskTest.PaddingDoesNotCountAsRetainedLog` and `RetentionTest`.

## Cost

Under a trickle, a folder may take up to an eighth of its disk's room, though `retain_log` is set lower. It needs no more than before.

## Tries and wrong guesses

None.
