# K987: the only voter that clients reached could not be made primary

Status: open.

## Found by

A tester, which was a model, by trying to break the fix of [K985](K985-split-client-network-moves-the-primary.md).

## How it showed

The client network split, and left the clients with the primary alone. It gave way, and `tidecast handover` could not give it the role back. No release had this bug.

## Cause

The primary refused a successor with a greater handicap, though the voters only guess where the clients are.

## Fix

An unreached voter that gets a `HANDOVER` naming itself counts that request as a caller, and says so in its beacons. That holds until the fault has been over for 10 s. It still warns that the voters cannot reach it.

## Test

`test_split_client_network.py` and `Handicaps.AVoterThatOnlyAnOperatorReachesIsNoWorseButStillWarns`.

## Cost

Such a primary still gives way once, so writes wait for the operator, which they did not in 0.7.0. If its port then fails for the clients too, that takes another `tidecast handover`.

## Tries and wrong guesses

Counting every client as a caller was considered. One client beside a primary that all others had lost would then keep the role there.
