# K195: a waiting read kept an old copy across a truncation

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

A local read waited for its number while the table's file was truncated and reloaded. It was then served a value that an earlier, acknowledged write had replaced, in 19 of 22 rounds.

## Cause

A read that waits keeps its copies for as long as the header's generation stays the same. The generation was a count in the header itself, so a truncation set it back to 0, and the reload raised it to what it had been.
A flipped bit could do the same. So could the count of secrets, by which the node keeps the hashes of keys.

## Fix

Each change gives either word a new random number of 62 bits, so it does not matter what the header held.

## Test

`TableFileTest.AReadThatWaitsThroughATruncationKeepsNoCopy`, which failed before. Listings and the node's large reads go by the same generation.

## Cost

A system call each time that a table is withdrawn.

## Tries and wrong guesses

None.
