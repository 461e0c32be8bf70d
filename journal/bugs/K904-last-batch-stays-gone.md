# K904: with `last-batch` gone, damage to a confirmed write passed for a torn one

Status: open.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

The file was removed from a running voter's folder. After later writes, a kill and one changed byte, `inspect` found no damage, and the voter started without its last write.

## Cause

The log's thread kept writing to the file that it had open.

## Fix

Every 100 ms, busy or idle, that thread reads the file by its name, and writes it again unless it names the last batch.

Without any note, [parity](../log-parity.md) now reads a batch that has one bad block, which is the finder's case. Two bad blocks and a crash within 100 ms of the removal stay open, as part of [K171](K171-last-batch-passes-as-torn.md).

## Test

Both cases of `test_a_voter_notes_its_last_batch_again`.

`ParityTest` runs without the file.

## Cost

Thirty system calls a second, and one more reading of the clock in each turn of the log's thread. An idle one wakes ten times a second, where it woke once.

## Tries and wrong guesses

A look before each confirmation would slow every write, and would miss a removal after the last one. A crash within 100 ms of the removal still leaves no note, as a power cut may.
