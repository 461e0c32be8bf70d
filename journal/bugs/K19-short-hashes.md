# K19: a body's hash and a cursor's code are short

Status: fixed.

## Found by

The project's documents.

## How it showed

Another body under a used `ONCE` number got the first body's outcome once in 268 million times, and was not applied. A `LIST` cursor from before a power cut passed once in 17 million.

## Cause

A receipt kept 28 bits of the body's hash. A cursor must fit the 53 bits that every client holds exactly, of which its place takes 29, and the rest was a hash of the last discarded number.

## Fix

A receipt now has 16 bytes, and keeps all 64 bits of the hash. A client that reused a number 1.5 million times a second would pass once in 390,000 years.
The new receipts lie in pages of their own. An upgraded record's narrow pages still answer, and each is dropped once a new page has replaced it. The log says when, so replay remains a matter of puts and removals, and old logs replay to the same state.

A cursor now carries a 64-bit seal of its place, the last discard and [its book](../a-number-and-its-book.md). Callers of `list` in C, C++ and Java change its type.

## Test

`Once.AnotherBodyUnderOneNumberIsRefusedThoughItsNarrowHashIsTheSame` was the marked test. `Once.TheReceiptsOfAnEarlierReleaseAnswerTheirCopiesUntilNewOnesReplaceThem` covers the upgrade. For cursors, `Cursor.HoldsOnlyInItsOwnBook` and `test_books.py`.

## Cost

Each write with `ONCE` takes three more bytes of the log. A full record takes 143 KiB in place of 112, and an upgraded one keeps up to two narrow pages until it is forgotten.
To hold the 32 records that the manual promises, every table's margin grew from 4 MiB to 5. A full table of 13 GB has room for 400 full records in place of 500. A forget looks up about four times as many keys.

## Tries and wrong guesses

The first fix kept 42 bits, which is all that 12 bytes hold, and counted power cuts in the cursor's code. It called the rest impossible to remove, since there are more bodies than receipts. But a search of 2.5 million bodies found two that passed for each other.

Widening a page in place was rejected on paper. That reads the page, and a snapshot's log is replayed over pages that may be missing or newer.
