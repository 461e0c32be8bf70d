# K244: damage to an archive's last batch passed, and a restore dropped its writes

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

The archiver reported a write and was stopped. One bit of that batch was flipped. `inspect` found no damage, and `restore --log` gave the key its old value.

## Cause

The fix of [K171](K171-last-batch-passes-as-torn.md) left out archives. Nothing followed an archive's last batch, so damage to it passed for a torn write.

## Fix

The archiver writes `last-batch` too, and syncs it before it reports a write, so this holds after a power cut as well. An archive's positions only rise, so a reader compares that batch's end with the log's, which also finds a lost newest segment.
`inspect` then calls the archive damaged. `restore` and `changes` fail if they need its end, and name the `--until` with which the rest can be used. The same holds for any other damage to the newest segment, which at first made the tools refuse the whole archive. An archiver that resumes fetches a lost last batch again.

## Test

`RebuildTest.AnArchiveThatHasLostItsLastBatchIsUsedOnlyUpToANumberBeforeIt` was seen to fail without the fix. The finder's script passes.

## Cost

One more sync each time the archiver writes out what has arrived. No client waits for it.

## Tries and wrong guesses

Refusing to open such an archive, as with a voter's folder, would have cost all of its writes for the sake of one batch.
