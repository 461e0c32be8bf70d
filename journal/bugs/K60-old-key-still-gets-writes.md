# K60: A node with only the old key got new writes after a rotation

Status: fixed.

## Found by

The outside check of 0.5.1, on operations.

## How it showed

A replica that was being shut out had a catch-up connection open through all three rounds of a rotation. Its donor went on sending it every write: 20 MB of the 20 MB written after the third round.

## Cause

A connection derived its cipher once, and a log transfer has no end of its own. A reload only replaced the keyring.

## Fix

`transfer::Messages` keeps the keys of both hellos, and looks for both in the present keyring before it seals or opens each message. So the rule holds for logs, snapshots and witnesses, at both ends.
The fetcher's key matters as much as the donor's: a donor may seal with the new key for a fetcher that proved only the old one. It compares whole keys, since ids have 16 bits.

## Test

The three `KeyRotation` tests in `src/io/transfer/log_transfer_test.cpp`. Without the fix the later writes arrive in each.

## Cost

One atomic load and two comparisons of 32 bytes for each message of a catch-up. A catch-up that began before the second round of a rotation, and still runs at the third, starts again.

## Tries and wrong guesses

None.
