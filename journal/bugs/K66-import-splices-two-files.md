# K66: an import stored a row of neither version of its file

Status: fixed.

## Found by

The outside check of 0.5.1, on the data tools.

## How it showed

A job wrote the file again in place. The import stored `limit:13661 = 10136613662`, skipped a row, and failed only at the end.

## Cause

The file's size and time were compared only after the last row, so the unread end of one version was joined to the other.

## Fix

`Lines::refill` compares them after every read, before any of its bytes is used.

## Test

`Rows.AFileThatIsWrittenAgainGivesNoByteOfItsNewVersion`.

## Cost

One `fstat` for each 256 KiB.

## Tries and wrong guesses

None.
