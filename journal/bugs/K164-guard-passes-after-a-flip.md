# K164: a guard passed wrongly after a flipped bit

Status: fixed.

## Found by

The simulator, on 20,000 fresh seeds: 770000340.

## How it showed

A bit flipped in a slot of the primary's table while its epoch opened. A later write was applied, although the key in its `UNCHANGED` guard had changed.

## Cause

The flip hid the key from lookups. A put of that key then missed the old entry, and added a second. The old one stayed whole, and a draft that had found it before the flip still named it. So the guard was verified, and decided, on the old entry.

The sequencer verified what it read, but the table's own changes trusted the table. Looking for the same mistake found four more places:

- A put or a removal trusted the sizes and the check of the entry that it replaced ([K165](K165-no-recovery-after-a-flip.md)).
- A removal trusted the distances of later slots ([K170](K170-flipped-distance-hides-a-key.md)).
- A new secret indexed a damaged key under its damaged name, after which the true key was missing with no sign of damage.
- A rewind asked the header whether there were writes to take back.

And a slot whose offset had flipped could name an old, whole copy of its own key, in a cell that had left the heap. That passed every check but the scrub.

## Fix

On every node, a put or a removal verifies the entry that it replaces, or that its key is truly missing. So does indexing again, and a table that has met damage sets no new deadline. A rewind goes by the writer's own copy.
One bit of a slot's distance has become a parity bit, in version 4, and a lookup follows no slot that fails it.

## Test

`Damage.NorDoesOneThatFlipsWhileABatchWaitsLetAGuardSeeAnOldValue` in `src/state/writes` stages the seed's case. In `src/state/table`, `DamagedReads.NorDoesABitOfAKeyThatIsIndexedAgain`, `DamagedReads.NorDoesASlotThatHasComeToNameAnOldCopyOfItsKey` and `Damage.ARewindDoesNotGoByTheHeader` show the others.
`DamageProperty` flips a bit in each of 10,000 crowded tables, and goes on writing and reading against a model. Each failed before the fix, and the seed now passes.

## Cost

A put or a removal reads all of a small entry that it replaces, or the subtotals of a large one. A new key costs a look at the entries of any keys with its home slot. Indexing again reads every small entry whole. A lookup counts the bits of one word. None of these has been timed.

## Tries and wrong guesses

For the old copies, wiping each cell as it leaves the heap was considered and not built. Clearing a table would then have walked the whole heap on the node's thread.
