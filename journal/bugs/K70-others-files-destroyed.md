# K70: a voter destroyed another voter's files

Status: fixed.

## Found by

The outside check of 0.5.1, on storage.

## How it showed

A folder that was put at a running voter's path lost segments. Files that were moved into its folder were all removed.

## Cause

The voter made, reused and removed files by their paths, and took everything inside its own directory for its own.

## Fix

Every change goes through the descriptor of the locked folder, and first checks that the name still leads to the file that the voter left. The promise has an id
of its folder, and a voter leaves a folder with another's promise alone. Any other file that it did not write is renamed where it would have been destroyed.

## Test

The three tests of `WatchTest` for another folder, another voter's files, and files without a promise.

## Cost

Files named `foreign-*` stay until an operator removes them.

## Tries and wrong guesses

None.
