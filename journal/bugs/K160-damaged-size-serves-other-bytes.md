# K160: A damaged size makes a changing record serve other keys' bytes

Status: fixed.

## Found by

The outside check of the last fixes to the table and the clients.

## How it showed

One high bit flipped in the size of a 400-byte record that was taking `ADD`s. A local read was served 131,472 bytes, most of them other keys' values.

## Cause

`Viewer::fetch` decided from the unverified size that the entry was large. A large entry's failed check was excused if a write had reached it meanwhile, which was the rest of [K2](K2-damaged-value-served.md).

## Fix

K2's subtotals left no failure to excuse. The sizes are part of the one sum that a read checks, so a damaged size fails it.

## Test

`HotRecord.IsNotServedWithADamagedSize`, which failed before.

## Cost

See K2.

## Tries and wrong guesses

None.
