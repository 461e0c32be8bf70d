# K1903: an import of a prefix refuses a few reads of other missing keys

Status: open.

## Found by

A tester, which is a model, by reading a missing key and a present one by turns while `import --prefix` ran at full speed.

## How it showed

A local reader of a plain replica, with a patience of 1 ms, was refused as `busy` only for the missing key. No answer was wrong.

| The replica's core | `busy`, of the reads of the missing key |
|---|---|
| One of three that six nodes, the import and the reader shared | 15 of 457 |
| Its own | 26 of 67,820 |

## Cause

A reader that misses a key needs the marker as it was at the read's number, and every write of the import changes the marker. So a missing key is as hard to read as the hottest key.

## Fix

None yet. The prefix could lie in an entry that only an import's first and last writes change.

## Test

`ImportTest.TheNextWriteOfAPrefixsImportHoldsUpNoOtherKey`, which is marked.

## Cost

None yet.

## Tries and wrong guesses

Trusting the prefix of a later marker is wrong, since another import may have been unfinished at the read's number.
