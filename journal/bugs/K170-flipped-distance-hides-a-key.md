# K170: a flipped bit in a slot's distance hid a key

Status: fixed.

## Found by

The outside check of 0.6.0, on the real system. The search for more of [K164](K164-guard-passes-after-a-flip.md)'s kind found it too.

## How it showed

A bit flipped in one slot's distance, and a client removed the key in the slot before. A replica then served the first key as missing. The primary passed `ABSENT` on it, so its acknowledged value was overwritten on every node.

## Cause

A removal moves later slots back, and went by their stored distances. A slot that stayed, or that moved too far, ended up beyond an empty slot, where no lookup and no search for damage reaches it.

## Fix

A removal verifies each later slot of the run against the key that it names. At damage it leaves the gap filled, and the node reloads its table.

## Test

`DamagedReads.NorDoesABitOfASlotThatARemovalPassesOver` and `DamageProperty` failed before the fix. The finder's script now passes.

## Cost

A removal reads the key of each later slot in its run: about one more cache miss for every two removals, in a full table of 400-byte values. It has not been timed.

## Tries and wrong guesses

None.
