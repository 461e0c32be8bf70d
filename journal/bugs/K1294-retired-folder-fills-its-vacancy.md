# K1294: a retired folder that no primary answered gets its vacant seat back

Status: open.

## Found by

A tester, which was a model, by holding the fix of [K897](K897-retired-folder-regains-its-seat.md) to the promise.

## How it showed

An empty replacement started while all voters were down, heard nobody, and stopped. `retire 4` succeeded. The same folder then started, caught up and joined. No write was lost, and nobody was displaced.

## Cause

Such a folder was shut out only of a seat that another had filled.

## Fix

A folder that no primary answered in an earlier run is now shut out of a vacant seat too. What is left is a process that stays cut off from its first start until after the retirement.

## Test

`UnansweredVoter.DoesNotFillItsVacantSeatAtItsNextStart` shows the fix. `DoesNotFillItsVacantSeatInItsFirstRun` is expected to fail.

## Cost

A rightful new machine for a vacant seat that is restarted before it has heard the voters, as after a start with a wrong key, must be emptied again.

## Tries and wrong guesses

To compare ages for a first run too was rejected on paper. It would shut out a machine that starts during the retirement's opening, which was K1184, and one that starts before the voters do after a power cut.
