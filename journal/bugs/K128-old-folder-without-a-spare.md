# K128: a whole folder of 0.5.1 was refused

Status: open.

## Found by

The outside check of the fixes to storage. It came with the fix of K68, and was in no release.

## How it showed

A voter of 0.5.1 was killed while its start removed the spares. The new `inspect` called the folder damaged.

## Cause

Any gap before the spares counted as a lost segment, and 0.5.1 removes the first spare first.

## Fix

The gap counts only before all three spares, which such a start never leaves.

## Test

`test_a_folder_of_an_earlier_release_may_lack_a_spare_but_not_its_newest_segment`.

`test_such_a_folder_may_not_lack_both` shows what is still open, and is expected to fail.

## Cost

In a folder of an earlier version that has fewer than three spares, the loss of the newest segment is not seen.

## Tries and wrong guesses

None.
