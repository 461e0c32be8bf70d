# K1090: a guard with an inherited number fails while the primary refuses reads

Status: fixed.

## Found by

A model that tested [numbers with their books](../a-number-and-its-book.md) on real nodes.

## How it showed

In a restored cluster, a program guarded a key that never changed with a number that the restore had kept. With a 1 ms bound and eight handovers, 5,093 of 18,540 writes got `GUARD_FAILED future`.
Such a write, sent again while the standbys paused, was told that its `ONCE` number was used for a different write.

## Cause

`BookCheck` asked the table with an ordinary read, and took any refusal, also a stale one, to mean that the number was foreign.

## Fix

It reads the ancestors without the check of freshness, since they never change. If the discarded spans, which share their entry, are being written, it tries again for up to 1 ms.
A table that cannot be read at all fails the guard, which applies nothing. A resend [does not depend on the verdict](K1030-resend-with-a-book-number.md).

## Test

`test_a_guard_holds_while_the_primary_refuses_reads`.

## Cost

A guard with another book's number makes a `Viewer` of its own, which allocates. This was not measured.

## Tries and wrong guesses

Answering `STALE` was considered, but the libraries do not send a write again after it. Letting the sequencer judge the book would be cleaner, but changes the layout of requests.
