# K1186: a retired folder regains its seat if its date was ahead at its first start

Status: open.

## Found by

A tester, which was a model, by trying to break the fix of [K897](K897-retired-folder-regains-its-seat.md).

## How it showed

An empty machine first started as voter 4 with its date an hour ahead, and heard nobody. The seat was retired, and filled. While that voter restarted, the first machine took the seat and shut it out. No write was lost.

## Cause

`Succession::date_retirements` compares the folder's date of birth with the retirement's age. That is sound only if the machine's date has not gone back since, and the voters' has not leapt ahead.

## Fix

None has been built, for lack of time. Left to try: a folder from an earlier run that no primary ever answered may fill only a vacant seat, if that seat was ever retired. The dates can then go from the beacon and the promise file.

## Test

`test_a_retired_folder_stays_out_though_its_date_was_ahead` is expected to fail.

## Cost

None.

## Tries and wrong guesses

Without dates, such a folder looks just like a rightful replacement that restarted before its first answer. So the rule above also shuts that one out until its folder is emptied, which the simulator's operator must learn. To distrust only a birth in the future would cover just the first hour.
