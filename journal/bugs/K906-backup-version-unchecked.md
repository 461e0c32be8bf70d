# K906: a backup's version was outside every checksum

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

Two of the version's 32 bits could be flipped without `inspect` noticing.

## Cause

The preamble's checksum covered only the capacity.

## Fix

From version 6 it covers the version too, so a flip to an earlier version fails that version's checksum. Files of earlier releases are read as before, and their version stays unchecked.

## Test

`SnapshotFile.InspectNoticesDamageToAnyByteOfABackup`.

## Cost

None.

## Tries and wrong guesses

None.
