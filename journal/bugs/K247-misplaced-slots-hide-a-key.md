# K247: empty slots from elsewhere in the index hid a key

Status: fixed.

## Found by

The outside check of 0.6.0, on the table.

## How it showed

A line or a page of a table's index was copied over another, as a misdirected write would do. A read then called a key missing, and a listing left it out, until the scrub found the damage.

## Cause

A slot in use is tied to its place by its distance. But all empty slots held one word, so any of them ended a search anywhere.

## Fix

An empty slot of a table's file holds its own number, folded to 27 bits.

## Test

`TableFileTest.EmptySlotsFromElsewhereInTheIndexHideNoKey` fails without the fix. The finder's script is refused.

## Cost

A few instructions for each missing key, and for each slot that the writer compares with its shadow.

## Tries and wrong guesses

None.
