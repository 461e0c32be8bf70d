# K258: A C++ `Write` that was filled again after a move sent a broken request

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients, as a lead.

## How it showed

The write ended in `Unavailable`, and another thread's write on that client got `unknown`.

## Cause

A move took the encoded words, and left their count.

## Fix

A move leaves the `Write` empty.

## Test

`Client.AWriteThatWasMovedIsEmpty` never gets its answer without the fix.

## Cost

None.

## Tries and wrong guesses

None.
