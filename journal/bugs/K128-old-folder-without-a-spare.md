# K128: a whole folder of 0.5.1 was refused

Status: open.

## Found by

The outside check of the fixes to storage. It came with the fix of K68, and was in no release.

## How it showed

A voter of 0.5.1 was killed while its start removed the spares. The new `inspect` called the folder damaged.

## Cause

Any gap before the spares counted as a lost segment, and 0.5.1 removes the first spare first.

## Fix

A start removes the spares from the first on, so the last spare shows the newest segment, which is three numbers before it.

It stays open if that last spare is lost together with the newest segment. The files are then exactly those of an earlier folder whose start was killed, which must open, so no reader can tell.

## Test

`test_a_folder_of_an_earlier_release_may_lack_a_spare_but_not_its_newest_segment` and `test_such_a_folder_may_not_lack_both`. The last case of the second shows what is still open, and is expected to fail.

## Cost

None.

## Tries and wrong guesses

The first fix counted a gap only before all three spares, and so missed the loss of the newest segment with any spare.

Counting such a folder as empty in its first election was considered. Three sound folders whose starts were killed could then elect nobody, and nor could those that an old `restore` made.

## What is left

No fix is left to try. Let a folder of 0.5.1 have segments up to N - 1, and spares N to N + 2. In one run the node is killed, and its next start is killed after it has removed spare N. In the other it makes spare N + 3, confirms writes in N, and then loses both files.
Those writes touched only N, so the two folders hold the same bytes, and that release will never add a record to them. Any reader must treat both alike. The first is whole, and must open.

The other voters can tell, and already do. A restarted voter does not trust its disk, so this one counts as an old copy, and loses nothing unless three disks are bad.
