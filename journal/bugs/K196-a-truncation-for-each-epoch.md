# K196: a slow disk was given a truncation for each epoch

Status: fixed.

## Found by

An earlier outside check, as a lead.

## How it showed

In the simulator, a standby with a hung disk took a record that never committed in each of 20 epochs, and queued as many truncations. A real node ends when 4,096 commands wait, though no write or sync has failed.

## Cause

Every record went to the disk at once, so every cut of the log had to follow it there.

## Fix

While four commands wait, the disk is given no more records, and a cut beyond what it was given needs no command.

## Test

`SlowDisk.IsNotGivenATruncationForEachEpoch` fails without the fix.

## Cost

None: those records could not have been written before the commands.

## Tries and wrong guesses

None.
