# K40: Two tests were weakened, and two promises dropped

Status: fixed.

## Found by

A reading of the project's history.

## How it showed

The test of a voter that loses 89% of its frames had been replaced with an easier one. `SixThatKeepLosingFrames…` had lost its unconditional bound on repairs. The promises no longer said that a wrong folder deposes no primary, or that a folder on a tmpfs is refused.

## Cause

The tests failed on other seeds. The promises went when their page was shortened.

## Fix

All four are back. The first test then failed with all of 60 seeds, which was [a fault of the product](K30-heavy-loss.md). Both promises had kept their tests.

## Test

`LossyVoter.FollowsAStandbysLogAndDoesNotKeepReloading` and `FullSize.SixThatKeepLosingFramesStopDrawingRepairs`.

## Cost

None.

## Tries and wrong guesses

None.
