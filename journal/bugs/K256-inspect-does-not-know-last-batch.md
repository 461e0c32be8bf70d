# K256: `inspect` called a sound `last-batch` foreign or damaged

Status: fixed.

## Found by

The outside check of 0.6.0, on the operator's tools.

## How it showed

`inspect` of that one file exited with 1, though it is promised for any of Tidecast's files.

## Cause

The file came with the fix of K171, and has no magic by which `inspect` could know it.

## Fix

`inspect` knows it by its name and size, and says which batch it names, if any.

## Test

`test_an_archive_may_be_a_disks_top_folder_and_inspect_knows_each_of_its_files` fails without the fix.

## Cost

None.

## Tries and wrong guesses

The first fix went by the name alone. The next outside check showed that a cut backup of that name then passed, which the test now covers.
