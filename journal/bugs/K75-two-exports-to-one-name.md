# K75: two exports to one name both succeeded without `--force`

Status: fixed.

## Found by

The outside check of 0.5.1, on the data tools.

## How it showed

In 3 of 42 rounds, two exports that were started together both exited with 0, and the file held the rows of one.

## Cause

`OutputFile::commit` checked the name and then called a plain `rename`.

## Fix

It renames with `RENAME_NOREPLACE`, or links where the file system lacks that flag, as NFS does. `backup` shares the code.

## Test

`OutputFile.OfSeveralThatEndAtOnceOneGetsTheName`.

## Cost

None.

## Tries and wrong guesses

None.
