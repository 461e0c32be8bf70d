# K837: a cursor by time skipped writes

Status: fixed.

## Found by

A model that tested 0.7.0's feeds, by reading the code and staging the case.

## How it showed

The date was stepped back by a minute after a write, and a standby was replaced. Asked for the writes from just before that one, it gave none, and `changes --from-time` succeeded without it.

## Cause

An early first record was taken as proof that the log began early enough.

## Fix

A primary marks each record's time if an earlier write has a later one, which it knows from [its point](K836-restore-kept-a-write-after-its-time.md). Only an early record without that mark is such a proof, at a log's start or after an archive's gap.
Without one, a node says `GONE` and `changes` fails. Records of 0.7.0 have no marks, and no checksum, which tells them apart. So none of them is such a proof.

No file of 0.7.0 has the latest time. A point that is migrated from such a file now says that it lacks it, and a primary then marks every record. `restore --until-time` and `changes --backup --from-time` refuse a backup with such a point, unless the log proves the time, and name the number to give.

**No wait can end that state.** Take two histories that differ only in the stamp of one trimmed write. All their files are equal, and that stamp may be later than any time that is asked for. So the bound must come from outside, and the operator gives it as `storage.older_writes_by`.
The first write without a mark tells every node and every later snapshot.

Release 0.9.0 dropped that setting. A search asks for the writes that were made after a moment, and one from before the upgrade was not, whatever its stamp says. So the first record of a later release now vouches for them all.

## Test

`test_a_log_that_begins_after_the_step_skips_no_write_by_time` and `TimeSearch.APartOfALogFindsTheSameWriteOrNone`.

For the upgrade, `TimeSearch.AfterAnUpgradeWithinAStepOnlyALaterRecordVouchesForTheOlderWrites`, and the two tests of `test_date_steps.py` that open the files of 0.7.0.

## Cost

A comparison for each record. A log that begins after a step answers no search by time until the date has passed the latest stamp again.

Nor does a log that begins after write 1, for a time before the upgrade. `changes` then names the `--from` to give.

The upgrade has one more step. Without it, such a log answers no search by time at all, and each new primary warns of that. A point has 8 more bytes.

## Tries and wrong guesses

The latest time could be kept with each segment, but the ring and archives would each need their own copy. Stamps that never go back would need no mark, but one date that was years ahead would freeze them all.

The first fix took the time of an old checkpoint's last write for the latest, and so skipped writes after an upgrade within a step. To refuse for a fixed time after the upgrade would need no setting, but would only limit the size of the steps that are survived.
