# K1110: a sentry asks to restart a voter that has just joined

Status: open.

## Found by

A tester, which was a model, by trying to break the fix of K28.

## How it showed

A voter was frozen with two others within 0.1 s of joining. Nobody served, yet its sentry asked for its restart. No release had this bug.

## Cause

The sentry takes an empty list of voters to mean that its own has never joined, but it is told only every 100 ms.

## Fix

Left to try: tell the sentry before the voter may join.

## Test

None yet.

## Cost

None.

## Tries and wrong guesses

None.
