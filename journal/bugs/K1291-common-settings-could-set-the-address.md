# K1291: the common settings could still set `clients.listen`

Status: fixed.

## Found by

A tester, which was a model, by trying to break the fix of [K1221](K1221-two-gaps-in-keeping-edits.md).

## How it showed

With a wildcard address in the file of `--settings`, `configure` took a reversed list of hosts in silence, so a replica's host got a voter's number and key.

## Cause

That setting is the record of which host has which number, and only a node's own file was kept from setting it.

## Fix

Both files are read by one function, which refuses it.

## Test

`test_nor_do_the_common_settings`.

## Cost

None.

## Tries and wrong guesses

None.
