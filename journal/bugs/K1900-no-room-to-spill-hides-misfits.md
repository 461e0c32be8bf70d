# K1900: with no room to spill, `changes` listed a folder without its misfits

Status: fixed.

## Found by

A tester, which is a model, by running each tool that spills on a file system of 20 MB.

## How it showed

It was in no release. `changes --log` on a sound voter's folder warned that the folder does not load, printed the writes and exited with 0. By the code, it then marks only the misfits that the voter had noted, and lacks the table's layouts.

## Cause

That way out is meant for a damaged folder, but it caught every error, and the temporary file brought new ones.

## Fix

An error of the tool's own table ends the command, and names `TMPDIR`.

## Test

The end of `test_every_tool_spills_a_large_book_and_gives_the_same_answers`, which failed before.

## Cost

None.

## Tries and wrong guesses

The other tools already failed cleanly, and left no file that could pass for a whole one.
