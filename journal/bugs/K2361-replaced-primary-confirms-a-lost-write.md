# K2361: A replaced primary answered `WAITREMOTE 0` for too little

Status: fixed.

## Found by

A tester, which is a model that wrote none of the code, while it tried to break the fix of [K2102](K2102-pool-confirms-a-write-that-a-promotion-loses.md).

## How it showed

With a staleness bound of 1 s, the primary was cut off, and its successor acknowledged write 3. `WAITREMOTE 0` at the old one gave 2, and a promotion then lost the write.

## Cause

Zero stood for the number of a read, which is only as fresh as the bound. A new primary that was still applying its predecessor's writes had the same flaw.

## Fix

The node first proves that it is the primary, with the question of [K2390](K2390-copy-at-another-node-revokes-nothing.md). Zero stands for the last write that had been decided by then.

The testers also suspected that polling with `WAITREMOTE 0 0` may never succeed under load. That follows from the meaning of zero, since each call covers newer writes. Keeping a number for each connection would bring K2102 back, so the code's rule is the safe one. The manual now says to poll with the write's number.

## Test

`SiteCommands.OnlyAPrimaryThatProvesItselfSaysWhatZeroStandsFor`.

## Cost

`WAITREMOTE 0` takes a round among the voters, which its time limit does not cut short. The libraries always pass a number, and pay nothing.

## What was not chosen

Waiting for a proof of freshness that is later than the request would make a wait of 0 ms fail even on a quiet site, and would be a second way to prove the same thing.
