# K937: a connection misdated a bare key of `FIND`

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

With values of 5,000 bytes and `AFTER` a program's last write, the pages still lacked a key after a power cut. And a connection that had finished a paging before the cut refused every later one at that key.

## Cause

This is the rest of [K834](K834-find-pages-across-a-power-cut.md). The bookmark did not learn the last key of a large page, which another thread reads. It also outlived its paging, and outranked an older `AFTER`.

## Fix

A connection no longer remembers pages. A request dates its own key, with the new option `PAGE`, or with a library's cursor, which holds the page's number and book. An undated key is taken only while the cluster has discarded nothing.

## Test

`test_find_pages.py`. Its last test offers an old paging's key on a connection where a new paging has just ended at the same key.

## Cost

A program that pages with bare keys, over RESP or in C, must add `PAGE`, or pass the reading's `next`.

## Tries and wrong guesses

The first fix let a connection remember its last page. An old paging still passed for a new one that had ended at the same key, and no memory can tell those apart, since their requests are the same bytes. `AFTER` cannot date a page either, as programs also pass their last write's number there.

Always taking the lower number would refuse for good a program that passes its last write's number, and has not written since the cut.

The second read of a large page seemed to go unchecked. Its own reader did check it, but that refusal waited out the patience and came as `BEHIND`. It is now `BADCURSOR`, at once.
