# K193: a reader trusted the numbers in the table's header

Status: fixed.

## Found by

The simulator, once it flipped bits of the header: 8 of 8,000 runs that were heavy in flips.

## How it showed

After one flipped bit in `applied`, a read was served under a wrong number. One in `decided` made a follower serve a wrong value. By the code, one in the deadline served stale reads, and one in the last discarded number let a discarded number pass.
That lasted until the node's next turn, or for as long as it was paused. A reader that opened the table while its number of slots was damaged missed every key for good.

## Cause

Only the writer checked the header, against its own copy.

## Fix

Each time and each write's number in the header has a parity bit (`Sealed`). A damaged one loads with its top bit set, which makes a deadline past and a stripe later than every write. Reads, listings and scans test `applied` and `decided` for that bit.
The number of slots is stored twice.

## Test

`DamagedReads.NorDoesABitOfTheNumbersInTheHeader` and `ReaderTest.RejectsWhatIsNotAWholeTable`, which both fail without the fix.

## Cost

Four instructions for each look at such a word, which `table_benchmark` does not show.

## Tries and wrong guesses

None.
