# K250: `ONCENAMES` left out the longest idle names

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

With 150,000 names, the reply had none of the 50,000 that had been idle longest, which are those that an operator wants to forget.

## Cause

It kept the first 100,000 that the scan met, and sorted only those. A scan meets the newest cells first.

## Fix

It keeps the 100,000 with the lowest numbers as it scans.

## Test

`Commands.ATruncatedListOfNamesHasTheLongestIdle` fails without the fix.

## Cost

A tree insertion for every name in the table, on the listing's own thread.

## Tries and wrong guesses

None.
