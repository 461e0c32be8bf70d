# K97: a handover to a frozen standby stopped writes for eight election timeouts

Status: fixed.

## Found by

The outside check of 0.5.1, on the protocol.

## How it showed

After `HANDOVER` to a standby that had just frozen, every write waited for eight times `timers.election`, where one was promised.

## Cause

Writes were held for as long as the primary tried the handover.

## Fix

Writes resume after one timeout, and an ordered handover ends then. The wait for slow disks takes the first half of it. An ailing primary goes on calling its successor beside the writes.

## Test

`Directed.AHandoverToAFrozenStandbyPausesWritesForOneTimeout`.

## Cost

A successor must have the whole log within one timeout, or `HANDOVER` fails.

## Tries and wrong guesses

Ending every handover after one timeout made a primary that loses frames give way twice, which a test of health caught.
