# K2182: Damage just past a running voter's log was never found

Status: fixed.

## Found by

A tester of 0.9.0, which is a model that wrote none of the code, on the unchanged programs.

## How it showed

Two blocks of noise behind a quiet standby's last batch went unnoticed for three rounds of proofreading. After a clean stop the voter refused to start.

## Cause

The proofreader only checked that the unused end of a segment could be read, while a start takes noise there for a damaged batch.

## Fix

The proofreader applies the start's own test after the last batch of each segment and spare, twice and 200 ms apart, since a write may be under way. The voter then makes its folder again. A start with a kept table knows where the log ended, and passes over noise beyond that.

## Test

`WatchTest.NoiseRightAfterTheLogIsMended` and `LastBatchTest.NoiseAfterTheEndThatACleanStopKnewIsNoBatch`.

## Cost

Two more blocks are read for each segment in a round.

## What was tried or left

The end that the promise holds cannot serve in place of the kept table's, since it is also saved while the voter runs, and so does not prove that no batch follows.
