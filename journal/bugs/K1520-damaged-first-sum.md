# K1520: a damaged first request made a library call its node too old

Status: fixed.

## Found by

A tester, which is a model, with a relay that flipped one bit at each of the first 460 bytes that the Python library sent.

## How it showed

At the 16 digits of the first request's sum, the call failed with "is not a node of Tidecast 0.9.0 or later". Everywhere else the library sent the request again. Nothing was stored wrongly.

## Cause

Until a connection has had one sum, a node took a first word with a bad digit for an unknown command. A release before 0.9.0 gives that same answer.

## Fix

A first word of 17 bytes that begins with `#` is a sum. If it cannot be read, or no word follows it, the request is damaged.

## Test

`Sums.ADamagedSumOfAFirstRequestIsNoUnknownCommand`.

## Cost

A stock client that sends such a word as a command loses its connection.
