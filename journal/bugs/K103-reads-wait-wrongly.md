# K103: Reads waited too long or too little, and `LIST` held up other connections

Status: fixed.

## Found by

The outside check of 0.5.1, on wire commands and access.

## How it showed

A `LIST` on the primary made another connection's `PING` take 35 ms. Ten refused reads with served ones between them waited ten times the patience. A read behind a refused one got `STALE busy` without waiting for its commit.

## Cause

`LIST` spun in the shared reader until the commit. Every served read renewed the patience. One deadline stood for both the shared patience and a read's own wait for a commit.

## Fix

A listing is parked as a read is. `Patience` counts down the time that a batch of reads has really waited, and keeps each read's wait for a commit apart.

## Test

Three tests in `src/server/resp/waiting_read_test.cpp`.

## Cost

None.

## Tries and wrong guesses

None.
