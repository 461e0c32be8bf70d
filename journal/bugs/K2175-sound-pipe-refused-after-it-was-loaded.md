# K2175: a sound piped file was loaded, refused as rounded, and then blocked every new order

Status: fixed.

## Found by

A model that played a new user of 0.9.0.

## How it showed

A pipe had 5,000 prices, whose times were microseconds from a clock that counts milliseconds. The import put them all, and then said that a spreadsheet may have rounded them. It stayed unfinished, so the cluster refused missing keys, and no option accepted the file.

## Cause

Any column whose long numbers all ended in 0 was doubted, though rounding leaves only one zero. A pipe was judged only at its end, after its rows had been put.

## Fix

Numbers with more zeros than rounding leaves are not counted. As soon as a pipe's numbers look rounded, its rest is held in a temporary file and judged before any more is put. That is nearly always within its first write, so a refusal changes nothing. `--no-spreadsheet` accepts such a file, and resumes it if rows were put.

## Test

`test_a_pipe_of_long_numbers_is_loaded_whole_or_not_at_all` fails without the fix.

## Cost

A sound pipe of long numbers sometimes needs temporary room for its records.

## Tries and wrong guesses

Finishing the import with a warning would have called rounded data done.
