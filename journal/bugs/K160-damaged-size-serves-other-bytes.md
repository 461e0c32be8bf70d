# K160: A damaged size makes a changing record serve other keys' bytes

## Found by

The outside check of the last fixes to the table and the clients.

## How it showed

One high bit flipped in the size of a 400-byte record that was taking `ADD`s. A local read was served 131,472 bytes, most of them other keys' values.

## Cause

`Viewer::fetch` decides from the unverified size that the entry is large. A large entry's failed check is excused if a write reached it meanwhile, which is what remains of [K2](K2-damaged-value-served.md).

## Fix

It is open. The size could be checked against the entry's cell before a failure is excused, or the entry verified again, since a patch does not mend it.

## Test

`HotRecord.IsNotServedWithADamagedSize` is expected to fail.

## Cost

None yet.

## Tries and wrong guesses

None yet.
