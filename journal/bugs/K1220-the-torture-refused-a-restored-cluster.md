# K1220: the torture reported a broken promise on any restored cluster

Status: fixed.

## Found by

A tester, which was a model, by trying to break other fixes.

## How it showed

With no fault, `torture record` ended at once with `ERR NEEDSBOOK`. No release had this bug.

## Cause

Since K12 and K1001, such a cluster takes its own numbers and claims only with its book. The torture sent them bare.

## Fix

It learns the book as it begins, and adds it to each number that needs it. On any other cluster it sends the same bytes as before.

## Test

`test_the_torture_runs_on_a_recovered_cluster`.

## Cost

None.

## Tries and wrong guesses

Refusing such a cluster with a clear message would have been shorter, but a restore drill is just where an operator wants this check.
