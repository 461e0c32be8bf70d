# K225: a reader that opened at a damaged clock word refused for good

Status: fixed.

## Found by

The outside check of 0.6.0, on the table, as a lead.

## How it showed

A reader that opened a table while the header's name of the clock was damaged refused every read with `other_clock`, even after the node had written the header again.

## Cause

A refused reader opens the file again, but a process keeps one mapping for each file, and that remembered the word from its first look.

## Fix

A mapping is made again if the file now names another clock.

## Test

`ReaderTest.OneThatOpenedAtADamagedClockReadsOnceThatIsMended` failed before the fix.

## Cost

None.

## Tries and wrong guesses

None.
