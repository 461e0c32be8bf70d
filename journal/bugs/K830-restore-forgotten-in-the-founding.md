# K830: a restored cluster forgot its restore

Status: fixed.

## Found by

A model that tested 0.7.0's data tools, by reading the code and staging the case.

## How it showed

The first primary of a restored cluster was lost with its disk within milliseconds of its election, and was replaced by an empty voter. The cluster opened at 67108868, and not at about 10^15.
The lost cluster had used that number to set a limit to 0, and `READAFTER 67108868` served a limit of 1000.

## Cause

Only the restore's record showed that there had been one. A follower takes the old log or a snapshot before that record, and one that was restored itself first drops its own record.
Either then stood as if it had come through a power cut. By reading, one that had only a part of the old log could stand too, and lose the rest.

## Fix

A founding takes all five votes, so each voter saves with its vote the position of the candidate's restore. Until its log passes that position it does not stand, and says why.
It votes for another restore that holds all of its own log, so repeating the restore on the new voter ends the wait. It never votes for a blank cluster.

## Test

`Founding.VotersThatHaveOnlyTheRestoredTableWaitForTheRestore` and `VotersThatDroppedTheirOwnRestoreWaitForAnother` elect a primary without the fix. The model breaks `restore_is_in_force` without `restore_is_remembered`.

## Cost

Eight bytes in the promise. After such a loss an operator must repeat the restore.

## Tries and wrong guesses

The promised epoch already shows a restore, as a rise of over 2^20. That was weighed and not taken, since a part of a log may end with an earlier restore, and five restores of one backup have epochs that far apart too.
