# K50: a backup could not be rolled forward if the primary changed before the next write

Status: fixed.

## Found by

The outside checks of 0.5.1, on the data tools and on storage.

## How it showed

`restore --log` and `changes --backup` failed for every number after the backup, with "a log record that follows write 700 of epoch 4 stands after
write 700 of epoch 3". It took a log that starts right after the backup, as a new site's archive does.

## Cause

An opening uses no number, so a number is not a place in the log. `find_position` gave the batch of the write asked for, and passed over the openings
before it. A new archiver also dropped such openings itself.

## Fix

`find_position` starts at the batch of the write before, or at the log's start, for `LOG`, `restore` and `changes` alike. The archiver keeps those
openings.

The archives of 0.5.1 lack them, and so does a voter that was rebuilt after one. Where the log is known to be of the backup's cluster,
`pass_idle_epochs` supplies the opening. That is safe because a backup is acknowledged, and one cluster never gives an acknowledged number twice.
`Point::advance` is as strict as before.

## Test

`RebuildTest.RollsForwardThroughOpeningsThatUseNoNumber`, `test_the_primary_may_change_before_an_archives_first_write`, and
`test_an_archive_that_lacks_an_opening_before_its_first_write_is_rolled_forward`, whose files 0.5.1 wrote.

## Cost

`LOG` may send one more batch.

## Tries and wrong guesses

None.
