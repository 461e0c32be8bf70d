# K19: a body's hash and a cursor's code are short

Status: open.

## Found by

The project's documents.

## How it showed

Another body under a used `ONCE` number got the first body's outcome once in 268 million times, and was not applied. A `LIST` cursor from before a power cut passed once in 17 million.

## Cause

A receipt kept 28 bits of the body's hash. A cursor must fit the 53 bits that every client holds exactly, of which its place takes 29, and the rest was a hash of the last discarded number.

## Fix

A receipt now keeps 42 bits, which is all that its 12 bytes have beside a 53-bit number. So it costs what it did, and every older table's contents still fit. An older receipt is compared by its 28 bits.

A cursor's code now counts the last discarded number in steps of 2^26, and each power cut takes at least one step. So no power cut within 2^50 numbers brings a code back.

What remains cannot be removed, only made rarer. There are more bodies than receipts of any size short of the body itself, so some two share one: now one pair in four trillion. Keeping the bodies would take up to 8 GiB for each name.
Likewise there are more secrets than cursors, so a cursor of another cluster, or from before a restore or a recovery, still passes once in 17 million times.

## Test

`Once.AnotherBodyUnderOneNumberIsRefusedThoughItsHashHasTheSameStem` and `Cursor.NoTwoPowerCutsGiveItTheSameCode` both failed before. `Once.AReceiptOfAnEarlierReleaseStillAnswersItsCopy` covers the upgrade.
`Once.AnotherBodyUnderOneNumberIsRefusedWhateverItsHash` has two bodies that share all 42 bits, and is expected to fail.

## Cost

Each write with `ONCE` takes two more bytes of the log.

## Tries and wrong guesses

Receipts of 16 bytes would hold 74 bits. But records would cost a third more, so the room that a full table of 0.5.1 has kept for them would no longer hold the names that it promises.
