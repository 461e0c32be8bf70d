# K849: `status` advised a recovery from a retired folder

Status: fixed.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

Retired voter 0 booted after a power cut. `status` called the four good voters missing, and named node 0 as holding the most. `retire 0` refused.

## Cause

Both commands judged by the first server that answered, and a retired machine hears nobody.

## Fix

Without a primary, `status`, `--can-stop`, `retire` and `recover` ask all their servers at once. The first three use the view that has the most voters with data. Nodes that only the other servers hear still count in who holds the most. A retired machine that is asked alone says to ask another voter.

## Test

Both cases of `test_a_first_server_with_a_wrong_folder_hides_no_voter`.

## Cost

Without a primary, a silent server delays these commands by up to 2 s more.

## Tries and wrong guesses

Merging all views into one would show voters on two sides of a partition as enough for an election.
