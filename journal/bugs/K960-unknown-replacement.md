# K960: `recover` takes a replaced machine for its voter if no survivor knew of the replacement

Status: open.

## Found by

A tester, which was a model, as a variant of [K845](K845-recover-takes-a-wrong-folder.md).

## How it showed

Voters 3 and 4 were stopped. Voter 3 was replaced, and the replacement confirmed a write. The other three were destroyed. `recover` on voter 4 was given the old folder of voter 3, and dropped that write.

## Cause

Only the destroyed voters and the replacement knew of the replacement. This is the rest of [K383](K383-replaced-machine-passes-for-its-voter.md).

## Fix

None is possible from those two folders. They are the same, byte for byte, as if voter 3 had never been replaced, and then the same command must succeed. What is left to try is to refuse a replacement while any other voter is down, which would forbid replacing one of two lost voters until the other is retired. Running replicas could also report the tenures that they have heard.

## Test

`test_a_machine_whose_replacement_no_survivor_knew_is_no_account_of_its_voter` is expected to fail.

## Cost

None.

## Tries and wrong guesses

None was built.
