# K927: `recover` takes one voter's folder for an account of another

Status: open.

## Found by

A tester, which was a model, by reading new fixes before their release.

## How it showed

Voter 2 was listed as lost, and its folder was named as voter 3's. `recover` dropped a write that voter 3's own folder held.

## Cause

A folder does not record which voter it served as. This is the rest of [K845](K845-recover-takes-a-wrong-folder.md).

## Fix

Left to try: save the voter's number in its promise, and have `recover` check it.

## Test

`test_a_folder_accounts_only_for_its_own_voter` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None.
