# K937: a connection misdated a bare key of `FIND`

Status: open.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

With values of 5,000 bytes and `AFTER` a program's last write, the pages still lacked a key after a power cut. And a connection that had finished a paging before the cut refused every later one at that key.

## Cause

This is the rest of [K834](K834-find-pages-across-a-power-cut.md). The bookmark did not learn the last key of a large page, which another thread reads. It also outlived its paging, and outranked an older `AFTER`.

## Fix

A large page is kept like any other. The bookmark is forgotten once the next page has been served or refused. If `AFTER` differs from that of the remembered request, the lower of it and the remembered number counts.

A connection remembers one page. So pagings that share one must pass each page's number, and an old paging still passes for a new one whose request had that very `AFTER` and whose page ended at the same key. The libraries' cursors have neither limit.

## Test

The last three tests of `test_find_pages.py`.

## Cost

A connection whose paging was left unfinished before a power cut refuses that key once.

## Tries and wrong guesses

Always taking the lower number would refuse for good a program that passes its last write's number, and has not written since the cut.

The second read of a large page seemed to go unchecked. Its own reader did check it, but that refusal waited out the patience and came as `BEHIND`. It is now `BADCURSOR`, at once.
