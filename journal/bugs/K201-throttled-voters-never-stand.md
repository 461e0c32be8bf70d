# K201: voters that kept stalling never stood

Status: fixed.

## Found by

The outside check of 0.6.0, on the core, as a lead.

## How it showed

In the simulator, the primary was killed while the other voters were held for six tenths of every timeout. None of them ever stood.

## Cause

As in [K187](K187-stalls-excuse-a-deaf-primary.md), each stall started the whole wait again.

## Fix

A stall lengthens the wait by its own length, less the time for which a node may sleep.

## Test

`Directed.VotersThatKeepStallingElectAPrimary` fails without the fix.

## Cost

None.

## Tries and wrong guesses

None.
