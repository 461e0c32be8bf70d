# K128: a whole folder of 0.5.1 was refused

Status: fixed.

## Found by

The outside check of the fixes to storage. It came with the fix of K68, and was in no release.

## How it showed

A voter of 0.5.1 was killed while its start removed the spares. The new `inspect` called the folder damaged.

## Cause

Any gap before the spares counted as a lost segment, and 0.5.1 removes the first spare first.

## Fix

A start removes the spares from the first on, so the last spare shows the newest segment, which is three numbers before it.

That missed the loss of the last spare together with the newest segment, since the files are then exactly those of an earlier folder whose start was killed. Now neither opens: a start and `inspect` refuse a folder without a manifest unless a blank spare follows its newest segment.
Such a spare proves that no later segment was written. The voter of a refused folder starts empty, and a `restore` of such a release that was never started is repeated. `recover` and `restore --log` still read the folder, and say as always that its end is not proven.

A start keeps that one spare until it has saved the manifest, so it cannot leave such a folder itself.

## Test

`test_an_old_folder_is_refused_without_its_newest_segment_and_any_spares` tries all eight losses on five releases' folders. 0.8.0 passes five of the eight. `test_such_a_folder_stops_its_voter_and_can_still_be_recovered` starts a voter on one.

## Cost

None.

## Tries and wrong guesses

The first fix counted a gap only before all three spares, and so missed the loss of the newest segment with any spare.

Counting such a folder as empty in its first election was considered. Three sound folders whose starts were killed could then elect nobody, and nor could those that an old `restore` made.

Demanding exactly three spares would catch no more losses, and would refuse a whole folder whose voter was killed while it made its third spare.

We once took the following for a proof that no fix exists. Let a folder of 0.5.1 have segments up to N - 1, and spares N to N + 2. In one run the node is killed, and its next start is killed after it has removed spare N. In the other it makes spare N + 3, confirms writes in N, and then loses both files.
Those writes touched only N, so the two folders hold the same bytes, and that release will never add a record to them. Any reader must treat both alike. Its flaw was the last step, that the first is whole and so must open. To refuse both loses nothing, and the first needs a kill within a few milliseconds of a start.
