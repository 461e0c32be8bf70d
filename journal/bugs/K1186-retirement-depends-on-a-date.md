# K1186: a retired folder regains its seat if its date was ahead at its first start

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K897](K897-retired-folder-regains-its-seat.md).

## How it showed

An empty machine first started as voter 4 with its date an hour ahead, and heard nobody. The seat was retired, and filled. While that voter restarted, the first machine took the seat and shut it out. No write was lost.

## Cause

`Succession::date_retirements` compares the folder's date of birth with the retirement's age. That is sound only if the machine's date has not gone back since, and the voters' has not leapt ahead.

## Fix

No date is used. A retirement's age is now a lower bound, which voters add to by their steady clocks while they run, tell each other in beacons, and save in steps that double.
A folder that has yet to hear of the retirement may fill that seat, once another has had it, only if this is its first run and that run is younger than the bound. A folder from an earlier run may be of any age, so it may not. [K1294](K1294-retired-folder-fills-its-vacancy.md) extends that to a vacant seat.

## Test

`test_a_retired_folder_stays_out_though_its_date_was_ahead` was expected to fail, and now passes. In the simulator, `AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn` now has a wrong date, `NorDoesOneThatWasCutOffThroughoutThoughTheVotersDateLeaps` has the other error, and `ANewMachineReplacesTheVoterOfASeatThatWasOnceRetired` has the rightful case.
The model lets any newcomer take a free seat, of which this rule only forbids some cases.

## Cost

In a seat that was once retired and then filled, a new machine that is restarted before it has heard the voters must be emptied again. Its log says so. The same goes for one whose first run has heard nobody for longer than the voters have run since the retirement, or half as long if they have all restarted.

Each voter saves its promise once more whenever a retirement's age doubles.

## Tries and wrong guesses

Without dates, such a folder looks just like a rightful replacement that restarted before its first answer. So the rule above also shuts that one out until its folder is emptied, which the simulator's operator must learn. To distrust only a birth in the future would cover just the first hour.

The first plan was that rule alone. It leaves a machine that is cut off all through its first run, and only a clock can tell that one from a machine that has just started. A first version took in an age as its beacon was read. But the time that a message is given with may be from before a pause, which would then have counted twice.
