# K1132: two benchmarks abort at their start

Status: fixed.

## Found by

A model, while it tried to measure the cost of [K180](K180-libraries-trusted-odd-replies.md)'s fix.

## How it showed

`library_benchmark` with no server ended with `no client could use this node`.

## Cause

A server now needs passwords or `trust_local_users`. That benchmark, and the RESP layer's, make their own and set neither.

## Fix

Both trust local users.

## Test

`ctest` runs both, as `resp_benchmark_runs` and `library_benchmark_runs`.

## Cost

None.

## Tries and wrong guesses

None.
