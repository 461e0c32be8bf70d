# K270: One voter whose date was ahead let two restores use the same numbers

Status: fixed.

## Found by

The outside check of 0.6.0, on the latest fixes.

## How it showed

After a restore, all five voters were killed and started several times, a second apart, with one voter's date a minute or more ahead. The numbers ran 26 s ahead of the clock, and a second restore began below them. In one run both clusters acknowledged the same number for different writes.

## Cause

The fix of [K12](K12-restore-reuses-numbers.md) took the first skip from the median of the voters' dates, but each candidate still paced the later skips by its own date. The voter whose date was ahead never waited, so it won each election.

## Fix

The pace gives the date from which all five may skip again, and the election compares that with the median of their dates. The finder's script passes.

## Test

`Elector.TwoWrongDatesDoNotMisleadAllFive` fails if the candidate's own date is used. The simulator runs the same code. The model has one clock, which is right, so it is unchanged.

## Cost

None.

## Tries and wrong guesses

None.
