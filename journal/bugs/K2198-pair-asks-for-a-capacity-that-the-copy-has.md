# K2198: `site pair` asked for a capacity that the copy had

Status: fixed.

## Found by

A model that staged the suspected losses of 0.9.0.

## How it showed

Just after a warm site had started, `site pair` failed, and told the operator to raise its capacity to the size that both sites had.

## Cause

A new site's log has no capacity until its primary has logged the first. The copy compared its need with that zero.

## Fix

The copy still waits for its first capacity, but reports no need until it has one. `site pair` then waits for it to catch up.

## Test

`Copier.WaitsForItsFirstCapacityAndAsksNobodyForIt`.

## Cost

If a copy that has only just started really is too small, `site pair` says so after it has paired, and not before.

## Tries and wrong guesses

None.
