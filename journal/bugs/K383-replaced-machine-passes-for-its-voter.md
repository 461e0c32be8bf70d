# K383: `recover` takes a replaced machine for its voter

Status: fixed.

## Found by

Reading the fixes of [K17](K17-recover-on-the-wrong-survivor.md) and [K306](K306-replaced-voter-regains-its-seat.md) side by side, before their release.

## How it showed

Voter 3 had been replaced, and its replacement held 100 acknowledged writes that voter 4 lacked. `recover` on voter 4 was given voter 3's old folder, or its old machine's address.
It dropped those writes, though all that `--lost` said was true.

## Cause

The roll call went by node numbers alone, and did not look at tenures.

## Fix

A voter is accounted for only by the newest tenure that any of the folders knows for it, or by `--lost`. A replacement that none of those folders has heard of cannot be told, and the runbook says so.

## Test

Both cases of `test_a_replaced_machine_is_no_account_of_its_voter` failed before.

## Cost

Eight more bytes in a probe.

## Tries and wrong guesses

Ignoring a replaced folder altogether would be simpler. But it can still hold more than a survivor that stopped earlier, so its writes are still compared.
