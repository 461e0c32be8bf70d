# K2118: The check passed `500k`, `$1000` and floats, which adoption turned into huge limits

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A book of 0.8.0 held those among 200 sound limits. `layout check` found no suspect, the adoption succeeded, and a limit of `500k` became 1,798,320,181.

## Cause

The check knew only plain digits, and nothing of floats. The adoption did not use it at all.

## Fix

The rules for suspects have moved to `src/state/layouts`, and an adoption refuses exactly the fields for which the check counts any. `--accept-suspects` takes them. They now include amounts as people type them, words, and 32-bit floats of up to five digits. Other text and floats count beside such a one, or if every number in the field is like them.

## Test

`test_the_check_and_the_adoption_agree` in `test_layout_tools.py` fails without the fix. `Audit.KnowsWhatAWriterMayHaveMeant` and `Declaration.AdoptsSuspectsOnlyIfTheyAreAccepted` have more cases.

## Cost

A large book of arbitrary numbers nearly always has a few sound suspects, and so has a field whose only number is from 48 to 57. Those need the flag, which a library's `adopt` does not have. An adoption's scans spend about 119 ns more on each integer, over numbers of all sizes.

## Tries and wrong guesses

Suspecting every run of three printable bytes would name one seven-digit number in seven, and bury the real ones. A looser rule by kinds of character named 96 of 100,000 honest numbers, where the test allows 49 and the old rules name 32.
