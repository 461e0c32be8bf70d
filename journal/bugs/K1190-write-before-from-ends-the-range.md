# K1190: a write before `--from` ended the range of `changes`

Status: fixed.

## Found by

A model that tested the operator's tools on real nodes.

## How it showed

Write 2 was stamped two hours ahead. `changes --log DIR --from 3 --until-time T` printed nothing and succeeded, although writes 3 to 7 were before T.

## Cause

A stored log also gives the record before `--from`, and `check_time` judged that by its time. With `--backup`, so it did all records between the backup and `--from`.

## Fix

No write before `--from` begins or ends the range.

## Test

`test_a_write_before_from_does_not_end_the_range`.

## Cost

None.

## Tries and wrong guesses

Passing over those records altogether would also skip the checks of a backup's time.
