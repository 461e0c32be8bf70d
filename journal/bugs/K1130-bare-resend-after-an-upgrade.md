# K1130: a write that is sent again across an upgrade gets `NEEDSBOOK`

Status: fixed.

## Found by

A model that read the code, and then staged it with 0.7.0 on real nodes.

## How it showed

A restored cluster of 0.7.0 applied a `ONCE` write with a bare number in `UNCHANGED`. After the upgrade, the same bytes got `ERR NEEDSBOOK` in place of their outcome. With [K1001](K1001-a-claim-names-no-book.md)'s fix, every bare claim would have got that too.

## Cause

The number was refused while the write was parsed, before anything looked for its receipt.

## Fix

Such a write goes to the sequencer with a bit set in its claim, so it is never the holder's next request. It gets its outcome if it has a narrow receipt, which only the earlier releases wrote, and otherwise `NEEDSBOOK`.

## Test

`test_a_restored_clusters_write_without_books_gets_its_outcome_when_it_is_sent_again` in `upgrade.py`.

## Cost

That refusal now comes from the primary alone, and at `EXEC` in a transaction.

## Tries and wrong guesses

Answering from any receipt would give a client of one book the outcome of an equal write in another, under a claim with the same number.
