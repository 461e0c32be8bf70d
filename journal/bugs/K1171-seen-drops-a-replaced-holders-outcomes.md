# K1171: a successor's `SEEN` dropped the outcomes of the holder before

Status: fixed.

## Found by

A tester, which is a model, on real nodes before the release of 0.8.0. It was also reported as K1183.

## How it showed

On a full table, a replaced holder sent a write again that was two requests old, and got `FENCED` with `unknown`.

## Cause

`SEEN` dropped all of a name's outcomes, though its sender can have seen only its own.

## Fix

`SEEN` was [removed](K172-receipts-fill-a-full-table.md#seen-built-and-taken-back).

## Test

`test_names_that_have_used_all_the_room_cost_no_client_its_outcomes`.

## Cost

The successor's write gets `FULL`, as in 0.7.0.

## Tries and wrong guesses

Dropping only the successor's own pages would still have lost outcomes that `RECEIPT` promises.
