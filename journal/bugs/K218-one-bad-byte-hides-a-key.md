# K218: damage to several bits of a slot or of the header hid keys

Status: fixed.

## Found by

The outside check of 0.6.0, on the table.

## How it showed

With two bits of one byte of a slot flipped, or its upper half zeroed, a replica served the key as missing, and a primary passed `ABSENT` and overwrote it. With the stride zeroed, a replica served every key as missing until its next turn.

## Cause

The checks were made for one flipped bit. A lookup looked at a slot's entry only if the slot's hash bits or its distance were right, and one byte holds parts of both. A listing believed the distance. Each number in the header had one parity bit, which passes half of all wider damage, zeros included.

## Fix

A key is missing only if each slot on the way agrees in every bit with the key that it names, and a listing passes a slot only on the same test. The writer also has the shadow of [K204](K204-entry-outside-the-hash.md).

The stride is stored twice, once inverted, and so are the deadline and the writes' numbers.

## Test

`DamagedReads.NorDoSeveralBitsOfASlotOrOfTheStride` and `DamagedReads.NorDoesDamageToAnyWordOfTheHeader` try every value of every byte, and noise. Both fail with the fix taken out. The finder's scripts pass.

## Cost

A read of a missing key looks at the entry of each slot that it passes, which is a cache miss for each. Every read loads three more words of the header, and each publication stores one more. A listing hashes a key of another run twice.

## Tries and wrong guesses

At first a reader took the safer of two copies that differed, which caused [K237](K237-one-bit-lowers-a-reads-number.md).
