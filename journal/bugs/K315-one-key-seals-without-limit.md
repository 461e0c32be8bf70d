# K315: one AES-GCM key sealed without limit

Status: fixed.

## Found by

The design review of 0.6.0.

## How it showed

It did not. RFC 8446 allows one key about 2^38.5 bytes, for a margin of 2^-57. At 288 MB/s a primary passes that in 23 minutes, and after a month its margin is about 2^-35. That is no practical break.

## Cause

A node kept one key for its frames until it restarted, or the cluster key was rotated. A catch-up connection kept one for each direction, however long it followed the log.

## Fix

`Cipher`, which both use, takes a new key for each run of 2^20 nonces. [bounded-keys.md](../bounded-keys.md) has the design.

## Test

`CipherTest.AKeySealsOnlyItsOwnRunOfNonces` and `CipherTest.AgreesWithOpenSslAtEverySizeAndSplit` fail without the fix. `EnvelopeTest.OpensFramesOnceEachInAnyOrderWhileTheirKeyChangesAndCountersAreDamaged` guards the change of key.

## Cost

Each change of key takes 0.4 µs, and a receiver keeps about 1 KB more for each sender.

## Tries and wrong guesses

They are in the design's entry.
