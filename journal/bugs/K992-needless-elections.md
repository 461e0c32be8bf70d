# K992: a healthy primary is deposed

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

[Benchmarks](../figures-0.7.0.md) with 16 replicas had three needless elections on calm hosts, and dozens on noisy ones.

## Cause

It is not known, since none was traced.

## Fix

Left to try: keep a ring of each voter's last turns, and dump it at every election. Death notices cover crashes, so the silence that starts an election could also grow after a needless one.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
