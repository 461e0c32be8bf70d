# K18: some text passes for an integer

## Found by

The project's documents, and the outside check of 0.5.1, on known bugs.

## How it showed

500 million was approved under the limits `1000` padded with zeros, `1000` in UTF-16, and `1 000 000` in Windows-1252.

## Cause

Values have no type, so text is told from an int64 by its bytes, and only UTF-8 without zeros counted.

## Fix

Eight bytes that are all digits, separators and currency signs of Windows-1252 now count as text too. That takes one more int64 in 500 million, none of them between -6.5 × 10^18 and 2.3 × 10^18.

So does such an amount with a zero before each byte, which is how big-endian UTF-16 writes it. That takes 160,000 more numbers, all outside the same range.

Text that ends in a zero cannot be refused. One client stores `1000` padded with four zeros, by `PUT`. Another stores the int64 808,464,433, which it packed itself, also by `PUT`, as every client does for a record with fields. The two requests are the same bytes, so a later guard does the same for both, and the manual promises to accept the second.
`1000` in little-endian UTF-16 is likewise 1.35 × 10^16. Marking the values that `PUTINT` wrote would not help, since neither of these is one.

## Test

`Sequencer.TextIsNoNumber` and `Sequencer.AnAmountInBigEndianUtf16IsNoNumber`. `Sequencer.TextThatHasZerosIsNoNumber` is expected to fail.

## Cost

None for numbers under 7 × 10^16.

## Tries and wrong guesses

Refusing digits with zeros in front was weighed. No usual format pads there, and it would refuse round numbers such as 3 × 2^60.
