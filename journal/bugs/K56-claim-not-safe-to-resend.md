# K56: CLAIM was not safe to resend

Status: fixed.

## Found by

The outside check of 0.5.1, on the client libraries and the local reader.

## How it showed

After a lost answer to its `CLAIM`, an earlier client took the name back from its replacement and overwrote its write. A
replacement claimed over itself, which cost the last holder the outcomes of its applied writes. With syncs longer than `silence`,
a first write never ended.

## Cause

A claim left no receipt. A resent one got `FENCED`, and the libraries then displaced whichever holder that named, be it themselves
or their successor. `forget()` shared the loop, and a resent `RELEASE` took a new number, and so waited for a new sync.

## Fix

`CLAIM` takes a token, which the record keeps. A copy with the holder's token gets the holder's claim. A `RELEASE` that finds no
record takes no number.

The libraries first learn the holder with a claim that cannot succeed, and then name that holder. If a copy that was sent again
finds that the name has passed to another, the client counts itself as the earlier one and is fenced. It tries again only if the
name is free, or if the node says that the holder has merely renewed its claim. An errand that a call leaves unfinished is
finished by the next.

## Test

`Claim.ACopyWithTheHoldersToken…` and the property test in `src/state/writes`, the simulator's rivals, `Claims.*` in
`clients/cpp/client`, and the first two tests of `test_clients_network.py`.

## Cost

One more round trip for the first claim of a new name. A claim's item and entry grow by 16 bytes, under format 4. Claims without a
token keep their old form, so stored data is unchanged. The new libraries need nodes of 0.6.0.

## Tries and wrong guesses

The suggested fix keeps the predecessor's token too. That fails once a client has been replaced twice, and with the rule above it
is not needed. That rule alone would fence a replacement whose predecessor renews its claim at the wrong moment, so the record
also keeps the holder's first claim.
