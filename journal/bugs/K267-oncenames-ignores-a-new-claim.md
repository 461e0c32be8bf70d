# K267: `ONCENAMES` called a name idle that had just been claimed again

Status: fixed.

## Found by

The outside check of 0.6.0, on clients' names.

## How it showed

A client restarted and claimed its name. The list still had it first, as the longest idle, so an operator who forgot the idlest names would have fenced it.

## Cause

The list went by the record's head, and a later claim changes only its own entry.

## Fix

A second scan finds the claims of the names that are to be listed. Past 100,000 names, those are still chosen by their heads, but one that has just been claimed comes last.

## Test

`Commands.AListOfNamesCountsALaterClaimAsAWrite` fails without the fix. The finder's script passes.

## Cost

`ONCENAMES` takes twice as long.

## Tries and wrong guesses

Patching the head at each claim would change the hashes to which an older log replays.
