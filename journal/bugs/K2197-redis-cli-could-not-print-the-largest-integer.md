# K2197: `redis-cli --json` could not print the largest integer

Status: fixed.

## Found by

A model that tried public bug reports on 0.9.0.

## How it showed

With `--json` or `-3`, `redis-cli` 7.0.15 printed `Unknown reply type: 13` for a record with an integer within 48 of ±2^53, and none of the record.

## Cause

Such an integer went as a big number of RESP3, a type that Redis's own commands never send.

## Fix

It goes as a string of digits, as it already did in RESP2.

## Test

`test_redis_cli_prints_the_largest_integer` in `test_named_reads.py`.

## Cost

In RESP3, redis-py gave an `int` for those 96 values and some JavaScript clients a `BigInt`. They now give a string, so such a program must convert it, as one that speaks RESP2 always had to.

## Tries and wrong guesses

These were only weighed. A plain integer is rounded by node-redis 5. A double would give Python a `float`, whose sums round in silence. Advising a lower largest value would leave the records that hold this one unreadable.
