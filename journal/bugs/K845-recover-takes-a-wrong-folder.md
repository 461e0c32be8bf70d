# K845: `recover` took a wrong folder for a voter's account

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

A folder made by `restore` was named with `--survivor`, while that voter's real folder held a later acknowledged write. `recover` went on.

## Cause

A folder that was a member of no cluster passed for any voter of any cluster.

## Fix

A folder accounts for its voter only if it is a member's, or has a log from before any restore's opening and has voted in no founding. A copy of another named folder, which has the same folder id, does not count either. The rule holds for `--data` too. Such folders are still compared, in case they hold more. The first cluster that any input names now binds all the others.

The tester's variant with a replaced machine is [K960](K960-unknown-replacement.md).

## Test

`test_a_restored_or_copied_folder_is_no_account_of_a_voter`.

## Cost

Two voters whose folders both began as copies of one cannot both be read from their folders. One must be started, and heard.

## Tries and wrong guesses

The report proposed that no folder of a non-member should count. But a recovered folder, and one of release 0.3.0, hold their voter's whole log, and the operator would have had to call them lost.
