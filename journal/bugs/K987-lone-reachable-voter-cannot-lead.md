# K987: the only voter that clients reached could not be made primary

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K985](K985-split-client-network-moves-the-primary.md).

## How it showed

The client network split, and left the clients with the primary alone. It gave way, and `tidecast handover` could not give it the role back. No release had this bug.

## Cause

The primary refused a successor with a greater handicap, though the voters only guess where the clients are.

## Fix

An unreached voter that gets a `HANDOVER` naming itself counts that request as a caller, and says so in its beacons. That holds until the fault has been over for 10 s. It still warns that the voters cannot reach it.

That left an outage until the operator came. So beacons now also say whether clients on other hosts call the voter. A primary that they call does not give way for its port. One that gave way while they were idle gets the role back when they call it, unless clients also call the other side.
With clients on both sides of a split, no choice serves all of them, and the role stays where it is until an operator moves it.

## Test

`test_split_client_network.py`, `Handicap.ClientsCallTheRoleBackOnlyToAVoterWhosePortWasInDoubt` in the simulator, and `Handicaps.AVoterThatOnlyAnOperatorReachesIsNoWorseButStillWarns`.

## Cost

One test of a flag for each read of a socket. A primary that loses its client link gives way up to 1.5 s later. One that is cut off together with a client on another host keeps its role, as in 0.7.0, until `tidecast handover`. So does one whose port fails for its clients too, later in the same fault.

## Tries and wrong guesses

Counting every client as a caller was rejected at first, since one client beside a primary would keep the role there. Clients on the primary's own host and the other site therefore do not count. Letting clients call the role to any voter was rejected on paper: one reader beside a cut-off standby would take it from an idle cluster.
