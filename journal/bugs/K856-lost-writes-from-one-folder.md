# K856: the guide's list of lost writes was incomplete

Status: fixed.

## Found by

A tester of 0.7.0, which was a model, by reading the code and staging the case.

## How it showed

One voter died before the rest of its site. `changes --log` on that voter's folder listed 3 of 10 lost writes, with no warning.

## Cause

Only three of five folders need hold a write, and the guide said that any would do.

## Fix

`site lost` takes folders with `--survivor`, and reads the newest log among them, by epoch and then number. It refuses fewer than three, and counts no folder that never joined or was replaced. `changes --log` says that a voter's folder may lack later writes.

## Test

`test_the_lost_writes_are_listed_only_from_enough_folders`.

## Cost

The operator must bring three folders to one host.

## Tries and wrong guesses

None.
