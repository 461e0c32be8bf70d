# An entry check that no checksum can cancel

**Problem.** An entry's check was a CRC-32C of its value. The CRC of any bytes followed by their own CRC is a constant, and many record formats end that way. All such values of one length
had the same check, so neither the state hash nor the scrub could tell a replica's stale record from the right one. The check was also salted with the key's slot hash, which had to become
a secret of the cluster while state hashes stayed comparable across a restore.

A patch must still adjust the check from the bytes that it touches, in a few nanoseconds, and the check has 32 bits in the entry's head.

| Option | Why not |
|---|---|
| A CRC with a polynomial of our own | It loses the CRC instruction and the library, and a patch needs two more carry-less products. |
| The CRC-32C of the value after a cheap map of each byte, such as a Gray code | Worked out, not built: the shifted part is still a multiple of the polynomial, so one self-checked value in 16 could stay invisible. A sound map needs table lookups, and then our own loop for whole values. |
| The value as a number, modulo a prime | A reduction costs more than the rounds below. |
| Two rounds of AES for each block | Two blocks that differ in one byte and change places would cancel about once in 2^28. |
| **Three rounds of AES for each 16 bytes, keyed by their place, and summed** | Chosen. |

Keys and values already start at multiples of 16, so the key is simply the first blocks, and one loop checks a whole entry. A put copies and sums in the same loop. The state hash sums a product of
each entry's check and sizes, so a removal needs neither the key's hash nor the value.

A patch must sum whole blocks, old and new. Storing the patch and loading the blocks again would wait for the stores, so the usual patch is blended into its blocks in registers, with masked loads.
Those work in steps of four bytes. So the usual patch is now one of up to 32 bytes whose offset and size are multiples of four, where it was any of 8 to 32 bytes. Others store and load again.

One differing value still escapes the state hash once in 2^32 times: [a wider check did not fit](fewer-instructions.md#what-was-costed-and-not-built). The check itself was [widened later](bugs/K296-acknowledged-misfit.md).

Snapshots of formats 1 and 2 record the hash of their time. The loader works those out from the loaded entries, which costs one more scan, once.
