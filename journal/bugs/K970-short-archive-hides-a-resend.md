# K970: `site lost` took an archive that was behind for the whole log

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K921](K921-site-lost-lists-resent-writes.md).

## How it showed

The promoted site's archiver died, and a client then sent its `ONCE` write again. `site lost --promoted-log` listed that write with no mark, so an operator would have booked it twice.

## Cause

The command took a write's absence from the archive for proof, though no stored log shows that it is current.

## Fix

A write that the archive lacks is marked `unchecked`, and a warning says where the archive ends. `--promoted` can now be given too, and reads the nodes of the archive's cluster from its end.

## Test

`test_an_archive_that_is_behind_hides_no_resend`. The last assertion of K921's test expected a stored log to clear a write, and now expects `unchecked`.

## Cost

Only a running promoted site can clear a `ONCE` write.

## Tries and wrong guesses

A warning alone was considered, but a saved list would still have been wrong.
