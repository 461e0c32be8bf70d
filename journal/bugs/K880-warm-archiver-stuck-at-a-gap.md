# K880: a warm site's archiver never gets past a gap

Status: open.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

The warm site's archiver was away for longer than the log lasts. It then repeated `STALE warm`, and went on only after a switch.

## Cause

`pass_gap` waits for a backup, and a warm site gives none.

## Fix left to try

Let a warm site give an admin a snapshot, and confirm its end without `LASTONCE`. That would also make its archive usable before a promotion.
Or go on archiving, and take the backup once the site serves. That needs another record of the gap, since the report and the metric count gaps by their backups.

## Test

`test_archive_warm_site.py`, which is expected to fail.

## Tries and wrong guesses

No fix has been tried.
