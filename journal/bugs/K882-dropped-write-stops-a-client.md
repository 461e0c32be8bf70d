# K882: `GUARD 0 dropped` stopped a client for good

Status: fixed.

## Found by

A model that tested the libraries in the outside check of 0.7.0.

## How it showed

After the cluster had left a misfit out, the client called each reply to that write malformed, and could never write again.

## Cause

The libraries assumed that their own `ONCE` clause, whose index is 0, cannot fail.

## Fix

In every language, the outcome is `guard_failed` with the reason `dropped` and clause 0. It uses its request number, as it does in the node.

## Test

`WindowTest.ADroppedWriteUsesItsNumberAsAFailedGuardDoes` and `test_a_dropped_write_is_a_failed_guard`.

## Cost

None.

## Tries and wrong guesses

None.
