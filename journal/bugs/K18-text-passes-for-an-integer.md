# K18: some text passes for an integer

Status: open.

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

500 million was approved under the limits `1000` padded with zeros, `1000` in UTF-16, and `1 000 000` in Windows-1252.

## Cause

Values have no type, so text is told from an int64 by its bytes, and only UTF-8 without zeros counted.

## Fix

Eight bytes that are all digits, separators and currency signs of Windows-1252 now count as text too. That takes one more int64 in 400 million, none of them between -6.5 × 10^18 and 2.3 × 10^18.

So does such an amount in UTF-16 of either byte order, with or without a byte order mark. That takes under a million more numbers. `1000` in little-endian UTF-16 is 1.35 × 10^16, so the range in which no number is text shrinks from 6.4 × 10^17 to 2^53.

Text that is padded with zeros cannot be refused. One client stores `1000` padded with four zeros, by `PUT`. Another stores the int64 808,464,433, which it packed itself, also by `PUT`, as every client does for a record with fields. The two requests are the same bytes, so a later guard does the same for both, and the manual promises to accept the second.
Marking the values that `PUTINT` wrote would not help, since neither of these is one. A big-endian integer or a double is likewise some other int64: one million in either form approves 500 million.
The libraries now have the integer verbs, and every example uses them.

## Test

`Sequencer.TextIsNoNumber`, `Sequencer.AnAmountInBigEndianUtf16IsNoNumber` and `Sequencer.AnAmountInLittleEndianUtf16IsNoNumber`. `Sequencer.PaddedTextAndOtherKindsOfNumberAreNoInt64` is expected to fail.

## Cost

None for numbers within ±2^53. The log holds each write's result and not its clauses, so old logs replay as they did.

## Tries and wrong guesses

Refusing digits with zeros in front was weighed. No usual format pads there, and it would refuse round numbers such as 3 × 2^60.
