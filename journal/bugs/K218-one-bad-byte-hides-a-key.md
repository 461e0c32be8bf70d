# K218: damage to several bits of a slot or of the header hid keys

## Found by

The outside check of 0.6.0, on the table.

## How it showed

With two bits of one byte of a slot flipped, or its upper half zeroed, a replica served the key as missing, and a primary passed `ABSENT` and overwrote it. With the stride zeroed, a replica served every key as missing until its next turn.

## Cause

The checks were made for one flipped bit. A lookup looked at a slot's entry only if the slot's hash bits or its distance were right, and one byte holds parts of both. A listing believed the distance. Each number in the header had one parity bit, which passes half of all wider damage, zeros included.

## Fix

A key is missing only if each slot on the way agrees in every bit with the key that it names, and a listing passes a slot only on the same test. The writer also has the shadow of [K204](K204-entry-outside-the-hash.md).

The stride is stored twice, once inverted. So are the deadline, the applied and the discarded number, `decided` and `begun`, of which a reader takes whichever copy can only make it refuse.

The stripes keep their one parity bit. A lowered stripe misleads only between the write that raised it and that write's publication.

## Test

`DamagedReads.NorDoSeveralBitsOfASlotOrOfTheStride` and `DamagedReads.NorDoesDamageToTheNumbersInTheHeader` try every value of every byte, and noise. Both fail with the fix taken out. The finder's scripts pass.

## Cost

A read of a missing key looks at the entry of each slot that it passes, which is a cache miss for each. Every read loads three more words of the header, and each publication stores one more. A listing hashes a key of another run twice.

## Tries and wrong guesses

None.
