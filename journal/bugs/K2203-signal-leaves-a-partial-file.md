# K2203: a tool that a signal ended left its partial file for good

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

Each backup or export that a scheduler's time limit ended left a `FILE.partial-XXXXXX`, so the folder filled.

## Cause

Only a destructor removed the file.

## Fix

The file is made with no name, and is linked into its folder only when it is whole. Where the file system cannot do that, as on NFS, it has a temporary name and a lock, and the next tool that writes into that folder removes those that are not locked.

## Test

`test_a_tool_that_a_signal_ends_leaves_no_file` fails without the fix. `OutputFile.RemovesOnlyTheDraftsThatNobodyIsWriting` covers the removal. No test uses NFS.

## Cost

One listing of the folder. A backup's progress no longer shows in the size of a file. Files that earlier releases left must be removed by hand.

## Tries and wrong guesses

A signal handler would not have covered `SIGKILL`, which a time limit ends with.
