# K932: a short `wait_remote` said "ask again" for ever

Status: fixed.

## Found by

A tester, which is a model, with a script on the programs of 0.7.0.

## How it showed

With a timeout of 0, or of 40 ms beside a frozen standby, 100 calls for a confirmed write all gave false in C++, C and Java.

## Cause

Each call searched with a copy of the client's nodes, asked the same first node, and ran out of time.

## Fix

Searches share one `Roster`. In both languages, one that runs out of time leaves there the primary that was last named, and the next goes on from it, or at the other site.

## Test

`test_short_waits_add_up_to_a_search`, in both languages, also across a switch.

## Cost

None.

## Tries and wrong guesses

None.
