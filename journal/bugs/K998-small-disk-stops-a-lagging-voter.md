# K998: a small disk may stop a voter for good

Status: open.

## Found by

A model that reviewed the code and the journal of release 0.7.0.

## How it showed

A voter with 4 MiB free was stopped while the table grew by 45 MB. It then loaded no snapshot until it had more room. It is the rest of [K151](K151-log-takes-the-checkpoints-room.md) and [K269](K269-fold-has-no-room.md).

## Cause

A voter that lags while the table grows may need a larger checkpoint than it kept room for. A fold of its log helps only if some state in that log fits.

## Fix

[Holding the next checkpoint's room](../held-room.md) was built, and does not help here, since it follows the table's present size.

No fix covers a disk that cannot hold the table at all. A voter that confirms a write counts as one of its three copies, so it must keep either that write or a state that includes it.
Its disk holds no such state, and only so much log, so it must stop confirming sooner or later. That leaves disks that could hold the new checkpoint, though not beside the old folder. Nothing has been built for those.

Left to try: refuse writes that grow the table beyond what a majority's disks can checkpoint. A check at the start cannot do that, since the documented size depends on what the table will come to hold.

## Test

`test_a_voter_that_lags_goes_on_though_the_table_has_outgrown_its_disk` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Two milder stagings did not show it. With 15 MB written early in a log of 55 MB, the voter folded its log piece by piece, and had its snapshot after 30 s. With a table that grew only from 40 to 45 MB, it had room at once.
