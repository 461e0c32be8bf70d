# K1030: a kept write that is sent again is called a different write

Status: fixed.

## Found by

A model that checked its record of clients' requests against the promises.

## How it showed

A write with `ONCE` and `UNCHANGED key book:number` was kept by a restore or a recovery. The same bytes, sent again, got the error for a different write, so a client could book it twice.

## Cause

A foreign number was encoded as the highest number, so that its guard would fail, and the write's hash was taken after that.

## Fix

The hash is taken over the numbers as they were sent, and foreign ones are replaced afterwards. The book is not hashed, so a resend may add or drop it.

## Test

`test_a_kept_write_that_is_sent_again_gets_its_outcome`.

## Cost

Each write tests one more flag. A write with a foreign number is hashed twice.

## Tries and wrong guesses

A restore's ancestors were thought to close this. They did only while the table [served reads](K1090-inherited-guard-fails-in-a-fail-over.md) and [named the book](K1091-restore-names-no-ancestor.md).
