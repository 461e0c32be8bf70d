# K880: a warm site's archiver never gets past a gap

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

The warm site's archiver was away for longer than the log lasts. It then repeated `STALE warm`, and went on only after a switch.

## Cause

`pass_gap` waits for a backup, and a warm site gives none.

## Fix

`SNAPSHOT WARM` gives an admin the table of a node that would serve if its site were not warm. The archiver asks for that at a warm site. It keeps the file once the primary has acknowledged the snapshot's end, in the same epoch. `tidecast backup` still needs a site that serves, since a warm one may be far behind.

## Test

`test_archive_warm_site.py`, which also restores from the gap's backup.

## Cost

None.

## Tries and wrong guesses

`SNAPSHOT LASTKNOWN` would have needed no new option, but it does not wait for the state hash to be compared. Waiting with the backup until the site is live would have left the archive of no use until then. Neither was built.
