# K171: Damage to the last batch passed for a torn write

## Found by

A reading of the manual against its promises.

## How it showed

The promise says that a voter with a damaged folder refuses to start. One whose last batch was damaged started, even after a clean stop, and `inspect` passed it. So `recover` or `restore --log` from that folder would drop acknowledged writes without a word.

## Cause

The promise named the newest segment, but not where the log ended in it.

## Fix

A clean stop saves the promise once more, with the log's end. A start and `inspect` then miss the last batch. Both labels hold the same vote afterwards, so damage to one of them loses nothing either.

**After a crash it is open.** Take a voter that lost power while it wrote a batch, and one that synced that batch, crashed, and later had the same bytes damaged. Their folders are equal, and the first must start. Only a second sync before each confirmation could tell them apart, and its own record would then be the last thing written. The voter counts as having an old disk, which the cluster tolerates on two at once.

## Test

`test_damage_to_the_last_batch_of_a_clean_stop_stops_the_voter` fails without the fix. `test_damage_to_a_synced_last_batch_is_found_after_a_crash` is expected to fail.

## Cost

One more sync at each clean stop.

## Tries and wrong guesses

None.
