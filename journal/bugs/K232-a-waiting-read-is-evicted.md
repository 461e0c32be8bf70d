# K232: A read that waited for the node was evicted

Status: fixed.

## Found by

The outside check of 0.6.0, on the clients.

## How it showed

While stalled clients filled the memory, a `READ` or `LIST` of a few bytes that waited for a commit on the primary was closed as a hoarder. Two runs of 20 s closed 7 and 3.

## Cause

The waits that are the node's were listed one by one. A read's wait counted only if its connection also had writes out, and that for a large copy or a login not at all.

## Fix

The rule is turned round. A client is at fault only while it has replies to take, or the node waits for bytes that it has not sent. Every other wait is the node's.

## Test

`SmallBudget.AReadThatWaitsForTheNodeIsNoHoarder` fails without the fix.

## Cost

A read that waits for a number keeps its memory for as long as its patience lasts. Such reads could then hold up every large request, which is [K240](K240-waiting-reads-hold-up-large-writes.md).

## Tries and wrong guesses

[K206](K206-slow-thread-evicts-honest-clients.md) added two waits to the list, and so missed these.
