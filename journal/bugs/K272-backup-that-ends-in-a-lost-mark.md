# K272: A backup that ended in a lost mark could not be rolled forward

Status: fixed.

## Found by

A reading of `restore`, during the stress tests of 0.6.0.

## How it showed

A backup ended in a mark, which a power cut then took back, and the cluster went on in a new epoch. `restore --log` said that the voter's log "is not of the backup's history", though it had every write of the backup. This was staged with files, and not with a real power cut.

## Cause

A node applies a mark once it is committed, which may be before any disk has it. `restore` wanted the voter's log to equal the backup's up to its last byte, and the next epoch began one mark earlier.

## Fix

Where the two histories part, `restore` reads the voter's opening record. If that follows the backup's last number, the backup has only records without a number beyond it, so its state is the one at that point, and the restore goes on from there.
That covers an opening that uses no number too. A backup with one write beyond that point is still refused.

## Test

`RebuildTest.RollsForwardFromALogThatLacksOnlyTheBackupsRecordsWithoutANumber` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
