# K960: `recover` takes a replaced machine for its voter if no survivor knew of the replacement

Status: fixed.

## Found by

A tester, which was a model, as a variant of [K845](K845-recover-takes-a-wrong-folder.md).

## How it showed

Voters 3 and 4 were stopped. Voter 3 was replaced, and the replacement confirmed a write. The other three were destroyed. `recover` on voter 4 was given the old folder of voter 3, and dropped that write.

## Cause

Only the destroyed voters and the replacement knew of the replacement. This is the rest of [K383](K383-replaced-machine-passes-for-its-voter.md).

## Fix

The two folders are the same, byte for byte, as if voter 3 had never been replaced, so only the operator can tell. `recover` now changes nothing until the operator states, with `--none-was-replaced`, that each voter's folder or machine is its newest.
It asks last, once every check that it can make has passed. As with [K17](K17-recover-on-the-wrong-survivor.md), the loss now takes a false statement.

## Test

`test_a_machine_whose_replacement_no_survivor_knew_is_no_account_of_its_voter`. It used to expect that `recover` names voter 3, which no program can. It now expects the refusal, and that the replacement's folder is found to hold more.

## Cost

Each script that runs `recover` needs one more option.

## Tries and wrong guesses

Refusing a replacement while another voter is down would let every survivor know. It was not built, since it would forbid replacing either of two lost voters.
