# K1290: one lost disk stopped the upgrade, and `status` promised an election

Status: fixed.

## Found by

A tester, which was a model, by following the changelog while a voter lost its folder. No release had this bug.

## How it showed

The five voters elected nobody, for good. `status` said that all five were heard and would elect a primary. Only the empty voter's own log gave the reason.

## Cause

0.7.0 wrote half of the cluster's id into the settings, and since [K851](K851-replica-serves-a-drill-with-live-settings.md) an empty node joins by no half. The changelog had the whole id installed only after the start, which needs all five voters.
And `status` printed what was wrong with the membership of only one of the nodes that it had asked.

## Fix

The changelog has the whole id installed before the start. Without a primary, `status` also prints why each other voter that has no cluster joins none.
The way back now uses a copy of the folder of `configure`, since running 0.7.0's again dropped each node's own settings.

## Test

`test_status_says_why_an_empty_voter_with_half_an_id_holds_up_a_start`, and `test_the_way_back_works_after_every_step_of_the_upgrade`, which now loses a disk.

## Cost

None.

## Tries and wrong guesses

The tester also asked that `serve --check` warn of an empty node with half an id. But every voter of a new cluster starts that way.
