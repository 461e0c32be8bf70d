# K1111: a local reader wrote into a daemon's files, and closed them

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of K204.

## How it showed

A program opened a reader, forked, closed its descriptors, and opened four files. After the node's restart, one file had gained 8 bytes, and two were closed. No release had this bug.

## Cause

The reader used its two descriptors by number.

## Fix

The reader gives up a number whose inode has changed.

## Test

`TableFileTest.AReaderLeavesAloneTheFilesThatHaveTakenItsDescriptors`.

## Cost

The reader's thread wakes once a second.

## Tries and wrong guesses

Letting go of the table in every forked child was considered. A child that then gives up its rights could not open it again.
