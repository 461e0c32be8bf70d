# K1001: a claim names no book

Status: fixed.

## Found by

A model, while it fixed [K12](K12-restore-reuses-numbers.md).

## How it showed

One backup was restored twice with `--ignore-dates`, so both clusters used the same numbers. A client claimed a name in the first, and another claimed that name in the second, at the same number. The first client's write was then applied in the second cluster, and not fenced.
The libraries are not affected, since a client stays with one book.

## Cause

A claim is a sequence number, and was the last one that travelled [without its book](../a-number-and-its-book.md).

## Fix

`ONCE`, `CLAIM` and `RELEASE` take a claim as `book:number`, and refuse a bare one from 2^49 on. A claim of another book becomes the highest number, which is nobody's, so it gets `FENCED` with `unknown`. One that a restore or a recovery kept still holds.
The libraries add the book from 2^49 on. A bare copy of a write that an earlier release decided [still gets its outcome](K1130-bare-resend-after-an-upgrade.md).

## Test

A step of `test_two_restores_that_share_their_numbers` was marked. It now covers all three commands, a resend and an inherited claim.

## Cost

On a cluster that was ever restored or recovered, a stock client must add the book, and a library of 0.7.0 cannot write. A claim that names an ancestor costs each write a look at the table. If that table cannot be read at all, the write is fenced with `unknown`.

## Tries and wrong guesses

It was feared that an unreadable table would tell a resent write that it was never applied. `FENCED` says `unapplied` only to the holder just before, and the highest number never is that.
