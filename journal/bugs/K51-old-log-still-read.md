# K51: the log of a folder that was given up was still read

Status: fixed.

## Found by

The outside checks of 0.5.1, on storage and on bad input.

## How it showed

An archive took a write that was answered `NOTPRIMARY` in place of the acknowledged one. `LOG FOLLOW` went silent for good.

## Cause

A cursor kept the old catalog, which heard of no later truncation, and read it up to the acknowledged position of the new history.

## Fix

The node's thread closes the catalog as it gives the files up, before any truncation. Every cursor on it then fails.

## Test

`WatchTest.AReaderOfALogThatWasGivenUpGetsNoRecordThatIsCutLater`.

## Cost

None.

## Tries and wrong guesses

None.
