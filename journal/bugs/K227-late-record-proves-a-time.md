# K227: a deposed primary's late record made its log seem to reach a time

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools, as a lead.

## How it showed

By reading, and then in a unit test. A primary that wakes after it has been replaced may log a write or a mark before it learns that. `restore --until-time` and `changes --until-time` on its folder took that record's stamp as proof that the log had every earlier write, though the others had acknowledged more meanwhile.

## Cause

Any record that was stamped after the time counted, committed or not.

## Fix

In a voter's folder, the record must be a write that the log shows as committed, or come before one. `StoredLog::expect_to_prove_time` is the rule for both commands. An archive holds only acknowledged records.

## Test

`RebuildTest.OnlyACommittedRecordShowsThatAVotersLogReachesATime` was seen to fail without the fix.

## Cost

A time after the last write that a folder shows as committed is refused. `--until` still reaches those writes.

## Tries and wrong guesses

Keeping a primary from logging after a stall would not do, since it can be stopped between that check and the stamp.
