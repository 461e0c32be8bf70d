# K237: one flipped bit in the header gave a read the wrong number

Status: fixed.

## Found by

The outside check of 0.6.0, on the fix of [K218](K218-one-bad-byte-hides-a-key.md), which caused it.

## How it showed

One bit flipped in the inverted copy of a replica's applied number. A read then gave the number 100 for the state at 228, and so called a key missing at a number at which it had existed.
Damage to the inverted discarded number made a good cursor a bad one. And a listing left a key out if its slot had been overwritten with a copy of its neighbour.

## Cause

The two words of a number were stored one after the other, so a reader could not take a difference for damage. It took the one that was thought safer. But a lower applied number is served, and a higher discarded one goes into cursors.

The stripes had only a parity bit. A listing did not check the distance in a slot of the run that it was listing.

## Fix

Both words are stored and loaded with one instruction, so any difference is damage, and the read is refused. The stripes and `compacted` are twinned too. A listing checks every bit of every slot.

## Test

`DamagedReads.NorDoesDamageToAnyWordOfTheHeader` tries every value of every byte, and noise, in each word but the stripes of other keys. It, `DamagedHeader.MakesNoCursorABadOne` and `DamagedReads.AListingDoesNotTakeACopyOfAnotherSlotForAKeysOwn` fail without the fix. The finder's script gives no wrong answer in ten tries.

## Cost

The header grows from 12 to 20 KiB.

## Tries and wrong guesses

Reading again while the words differ was weighed. A writer that lost its core between its two stores would then have looked damaged.
