# K78: different Java keys or names became one

Status: fixed.

## Found by

The outside check of 0.5.1, on leads in the clients, commands and tools.

## How it showed

Two keys that ended in half a surrogate pair were one key. Names that differed after a zero character fenced each other.

## Cause

`String.getBytes` puts `?` for what it cannot encode, and C strings end at a zero.

## Fix

Both throw `TidecastException`.

## Test

`test_java`.

## Cost

One pass over each key that is given as text.

## Tries and wrong guesses

None.
