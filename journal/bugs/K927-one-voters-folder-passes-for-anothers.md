# K927: `recover` takes one voter's folder for an account of another

Status: fixed.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

Voter 2 was listed as lost, and its folder was named as voter 3's. `recover` dropped a write that voter 3's own folder held.

## Cause

A folder does not record which voter it served as. This is the rest of [K845](K845-recover-takes-a-wrong-folder.md).

## Fix

Each save of a promise records the voter's number. Under another number, `recover` compares the folder, but takes it for no account of that voter.
A folder of an earlier version gains the number with its first election after the upgrade.

## Test

`test_a_folder_accounts_only_for_its_own_voter`.

## Cost

Eight bytes in the promise, and no further sync.

## Tries and wrong guesses

None.
