# K834: the pages of a group lacked a key after a power cut

Status: fixed.

## Found by

A model that tested 0.7.0's groups, by reading the code and staging the case.

## How it showed

The first page showed a write that moved a position from an early key to a late one. All voters were killed, which took that write back. The two pages gave 1,499 of 1,500 keys, with no refusal.

## Cause

A cursor was only a key, so nothing tied a page to the history of the one before.

## Fix

A page is refused if any number was discarded after that of the page before, as in a listing. The cursors of C++, Python and Java carry that number.
For a bare key, as RESP and C give it, a connection or a reader remembers its last page. Failing that, `AFTER` stands for the number, and without it the key is taken only by a table that has never discarded any.

## Test

`test_no_page_follows_one_from_before_a_power_cut`, and `test_history_chains.py`.

## Cost

A program that passes a bare key to another connection must also pass the page's number, once its cluster has had a power cut. A paging that spans a power cut starts again, even if that lost nothing.

## Tries and wrong guesses

Requiring `AFTER` with every `FROM` would break each loop that follows the manual of 0.7.0. Nor is it enough to ask whether that number was discarded, since a program may pass its last write's, which is older than the page.

The first fix took a cursor whose number was ahead of the table, as a promoted site's is after a restore of an earlier backup. Seed 3 of the chains found that. Such a page is now refused as `behind`.
