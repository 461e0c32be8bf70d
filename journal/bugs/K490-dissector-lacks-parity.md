# K490: The dissector did not name parity frames

Status: fixed.

## Found by

Reading every list of frame kinds after [parity frames](../parity-frames.md) were added.

## How it showed

Wireshark showed such a frame as `kind 14`. No release had the fault.

## Cause

The dissector keeps its own list of kinds, and its test was not run with the change.

## Fix

The list has the new kind.

## Test

`test_names_every_kind_that_the_source_defines` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
