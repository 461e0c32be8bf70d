# K2191: A library's write of 300 kB was refused as over 1 MiB

Status: open.

## Found by

A model that reviewed 0.9.0, and then staged it.

## How it showed

A write of 900 records, with 40 names of 23 bytes each, was told that it had over 1 MiB of keys and values.

## Cause

A request's bytes have a bound of their own, which counts the names of fields. Neither the error nor the manual said so.

## Fix

There is none. The error and the manual now state the bound, but that write is still refused. Some bound is needed, since 1,024 clauses could carry 20 MB of names, and the memory for clients is granted in shares that rest on this one.
A fix must either size those shares for a much larger request, or let a binary request name each field once, which needs a new format. There was no time to build either.

## Test

`test_a_write_may_have_every_clause_whatever_their_words` in `test_layouts.py` requires the error to name the bound. `test_the_names_of_fields_do_not_count_towards_a_write` is expected to fail.

## Cost

None.
