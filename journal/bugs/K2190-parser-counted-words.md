# K2190: A write of 400 `PUTFIELDS` was refused as over 1,024 clauses

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

A `WRITE` of 30 kB got "a write takes at most 1024 clauses". The same clauses passed in a `MULTI`.

## Cause

The parser allowed five words for each clause, as was right before there were fields.

## Fix

Only a request's bytes bound its words, and the write's own tally judges its clauses.

## Test

`test_a_write_may_have_every_clause_whatever_their_words` in `test_layouts.py` fails without the fix.

## Cost

A request may now have 196,000 words, for which a client thread keeps up to 3 MiB.
