# K1001: a claim names no book

Status: open.

## Found by

A model, while it fixed [K12](K12-restore-reuses-numbers.md).

## How it showed

One backup was restored twice with `--ignore-dates`, so both clusters used the same numbers. A client claimed a name in the first, and another claimed that name in the second, at the same number. The first client's write was then applied in the second cluster, and not fenced.
The libraries are not affected, since a client stays with one book.

## Cause

A claim is a sequence number, and is the one that still travels [without its book](../a-number-and-its-book.md).

## Fix

None has been tried. `to_claim` should take `book:number`, and refuse a bare claim from 2^49 on, as `BookCheck` does for `UNCHANGED`. Both claimants must then send the book.
Since [K1090](K1090-inherited-guard-fails-in-a-fail-over.md), `BookCheck` calls an inherited number foreign only if the table cannot be read at all. For a claim, that would tell a resent write that it was never applied.

## Test

A step of `test_two_restores_that_share_their_numbers` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
