# K930: a client's read was older than its own failed guard or feed

Status: fixed.

## Found by

A model that tested the libraries.

## How it showed

`absent(key)` failed with `exists`, and the client's next read, at a replica within its bound, said that the key was missing. The same happened after a feed had given the write.

## Cause

A `GUARD` reply had no number, and feeds and mirrors never raised their client's.

## Fix

After `CLIENT GUARDSEQ`, which the libraries send, a `GUARD` reply also has the last number of the batch that decided it. A feed's writes and a mirror's reads raise their client's number too.

## Test

`test_clients_seen.py`, and `FeedsTest.WhatAFeedOrAMirrorShowsRaisesItsClientsSequence`.

## Cost

One more round trip for each connection to a primary, and one store for each batch.

## Tries and wrong guesses

A number in every `GUARD` reply would have broken programs that take its last word for the reason. A receipt keeps no number for a failed guard, so the reply cannot always give the decision's own.

A deposed primary was suspected of giving a guard the number of a lost write, which its successor uses again. It does not: it answers a batch only if the next primary keeps the batch's record, and so every number up to its last. `test_a_deposed_primary_answers_what_was_kept_and_refuses_what_was_lost` now has a guard on each side of that line.
