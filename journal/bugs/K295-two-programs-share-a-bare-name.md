# K295: two programs with one bare name share an outcome

Status: fixed.

## Found by

A review of the open bugs of 0.6.0.

## How it showed

Two programs each sent `WRITE ONCE job 1 ... ADD position 0 100`. Both got a sequence number, and the position rose by 100.

## Cause

The second request passes for a copy of the first. With other clauses it would get `ERR`.

## Fix

A bare resend and a second program's request are the same bytes, so the bare form is refused, as for [K294](K294-late-connection-passes-for-new.md). Each program has its own claim, and the earlier one gets `FENCED`.

## Test

`test_two_programs_with_one_name_are_not_both_told_that_one_write_was_theirs` and `test_a_write_with_no_claim_is_refused_with_the_remedy`.

## Cost

That of K294.

## Tries and wrong guesses

None.
