# K485: a retired machine looked like the voter to an empty replica

Status: fixed.

## Found by

The outside check of [retiring a voter](../retiring-a-voter.md), when `test_a_voter_that_was_only_cut_off_never_regains_its_seat` failed on a busy host.

## How it showed

After a second power cut, the retired machine started with the rest. A restarted replica listed it as a running voter. Asked there, `status` offers no `retire`, and that command refuses.

## Cause

A replica that starts empty takes no cluster until it hears a primary. Meanwhile it lists every node's report, and knows no tenures.

## Fix

A voter that knows that it is retired or replaced sends no report. It learns that from the first beacon of another voter, and any earlier report then ages out.

## Test

`RetiredVoters.AReplicaThatStartsEmptyDoesNotListTheOldMachine` fails without the fix.

## Cost

None. The other voters still hear its beacons, and warn of it.

## Tries and wrong guesses

None.
