# K904: with `last-batch` gone, damage to a confirmed write passed for a torn one

Status: limit.

## Found by

A tester, which was a model, by reading the code and staging the case on release 0.7.0.

## How it showed

The file was removed from a running voter's folder. After later writes, a kill and one changed byte, `inspect` found no damage, and the voter started without its last write.

## Cause

The log's thread kept writing to the file that it had open.

## Fix

Every 100 ms, busy or idle, that thread reads the file by its name, and writes it again unless it names the last batch.

Without any note, [parity](../log-parity.md) now reads a batch that has one bad block, which is the finder's case.

Each start now makes the file's name durable, before the voter saves its number in the promise. So no power cut explains a missing file in such a folder, and a torn tail beside none is refused by a start and by `inspect`. `recover` and `restore --log` still go on, with their warning.

With [stamps](../sector-stamps.md), any other damage is found without the note. The limit is damage that leaves sectors of the batch as if unwritten, when a power cut or a removal has also taken the note. It applies to the promise's last save too, if both of its blocks are hit.

## Test

Both cases of `test_a_voter_notes_its_last_batch_again`.

`ParityTest` runs without the file, and `test_so_it_is_if_the_note_of_that_batch_was_removed` has two bad blocks. `test_a_last_batch_that_is_erased_with_its_note_costs_one_bad_disk_and_no_write` shows the limit.

Two tests staged a power cut by removing the file, which no power cut does now. They empty it instead.

## Cost

Thirty system calls a second, and one more reading of the clock in each turn of the log's thread. An idle one wakes ten times a second, where it woke once.

## Tries and wrong guesses

A look before each confirmation would slow every write, and would miss a removal after the last one. A crash within 100 ms of the removal still leaves no note.

## What is left

No fix is left to try. A folder whose last batch has gone without trace, with its note, has the same bytes as one that lost only the note a batch earlier.
To refuse both would save no write, since the batch is unreadable, and would throw away all that the sound one holds. A second note only adds one file to those that must be lost. The rest is [K171](K171-last-batch-passes-as-torn.md#what-is-left).
