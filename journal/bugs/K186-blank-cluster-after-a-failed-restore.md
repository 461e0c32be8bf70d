# K186: four `init` folders and an empty one founded a blank cluster in place of a restore

Status: fixed.

## Found by

The outside check of 0.6.0, on storage and tools.

## How it showed

`restore` failed on a mistyped option, and made no folder. The other four voters ran `init`, and all five started. They served a book with no keys, and gave numbers from 1 again.

## Cause

A founding took two empty voters, as any election by all five does. The mark of an unfinished restore (K49, K129) cannot cover a failure that comes before the folder is known.

## Fix

A candidate with an empty log wins only if all five folders are from `init`. Once any voter has an opening record, five such folders have agreed, so two may be empty as before. `status` names the voters that lack one, and both remedies.

## Test

`test_a_restore_that_fails_on_an_option_founds_no_empty_cluster` and `Founding.OfABlankClusterTakesFiveFoldersFromInit` fail without the fix. The model has the rule, and the simulator's operator follows the advice.

## Cost

A voter that loses its disk before a new cluster's first election needs `init` again.

## Tries and wrong guesses

None.
